package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
)

func TestCloneWithSameHostNameAndAnotherIPAddressMustRejoin(t *testing.T) {
	self := &controllerv1.Member{Id: 7, Name: "c1", StoreAddress: "c1:7402", ClusterAddress: "c1:7401"}
	member := NewMember(Config{
		Config:       node.Config{Name: self.Name, DataDir: t.TempDir(), Identity: pkitest.NewIssuer(t)(pki.RoleController, self.Name)},
		StoreAddress: self.StoreAddress, ClusterAddress: self.ClusterAddress,
	})
	leaderSources := sourceTable{addresses: map[uint64][]string{}}
	startAt := func(address string) error {
		status := &controllerv1.Status{IsLeader: true, HasCallerMoved: leaderSources.observeCall(self.Id, address, true), State: &controllerv1.PeerState{Members: []*controllerv1.Member{self}}}
		return member.findDefect(logPosition{memberID: self.Id, lastIndex: 1}, map[string]*PeerStatus{"c2": {Status: status}})
	}
	require.NoError(t, startAt("10.0.0.2:1000"), "the leader has never heard the member")
	leaderSources.observeCall(self.Id, "10.0.0.1:1001", false)
	require.NoError(t, startAt("10.0.0.1:1002"))
	require.ErrorContains(t, startAt("10.0.0.2:1003"), "another IP address")
}
