package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
)

func TestCloneWithItsOriginalsStoreAddressIsDetected(t *testing.T) {
	members := []*controllerv1.Member{{Id: 1, StoreAddress: "original:7001", ClusterAddress: "original:7002"}}
	member := &Member{config: Config{StoreAddress: "original:7001", ClusterAddress: "original:7003"}}
	require.NoError(t, member.checkAddress(logPosition{memberID: 1}, members))
	member.config.ClusterAddress = "clone:7002"
	require.ErrorContains(t, member.checkAddress(logPosition{memberID: 1}, members), "last ran at original:7002")
}
