package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

func TestDomainsWithLargeCertificatesAreSplitIntoSmallMessages(t *testing.T) {
	domain := &clusterv1.DomainRecord{CertificatePem: make([]byte, 32<<10)}
	domainCount := 0
	for _, message := range splitUpdate(&clusterv1.FeedUpdate{Domains: slices.Repeat([]*clusterv1.DomainRecord{domain}, 2000)}) {
		require.Less(t, proto.Size(message), 4<<20)
		domainCount += len(message.Domains)
	}
	require.Equal(t, 2000, domainCount)
}
