package agent

import (
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/peer"
)

func TestWitnessRenewsOnlyTheLeasesOfItsOwnCluster(t *testing.T) {
	issueIdentity, timing := pkitest.NewIssuer(t), membership.DefaultTiming()
	timing.AdmissionLease = time.Minute // the timeout of a renewal
	newAgent := func(role pki.Role, name, clusterID string) *Agent {
		controllers := controllerlist.Open(t.TempDir(), nil)
		require.True(t, controllers.BindCluster(clusterID))
		return &Agent{
			config:     Config{Node: node.Config{Identity: issueIdentity(role, name)}, Controllers: controllers, Timing: timing, ReadClock: func() time.Duration { return 0 }},
			registered: newEvent(),
			lease:      membership.NewLease(timing, membership.Identity{}),
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	witness := membership.Endpoint{Name: "router", Address: listener.Addr().String()}
	router, mux := newAgent(pki.RoleRouter, witness.Name, "restored"), http.NewServeMux()
	router.NewWitness(nil).Register(mux)
	go func() { _ = node.ServeRPC(t.Context(), listener, router.config.Node.Identity, mux) }()
	requestRenewal := func(clusterID string) error {
		host := newAgent(pki.RoleHost, "host", clusterID)
		client := peer.NewRouter(host.config.Node.Identity, witness)
		defer client.Close()
		return host.requestWitnessRenewal(t.Context(), client, witness, membership.RenewLeaseRequest{Revision: 1}, host.readClock())
	}

	require.NoError(t, requestRenewal("restored"))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(requestRenewal("former")))
}
