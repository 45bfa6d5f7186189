package controller_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/test/harness"
)

func TestCertificateRenewalUsesControllersStoredAfterTheStart(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	config := c.provisionNode(pki.RoleRouter, "router-0")
	key, err := pki.GenerateKey()
	require.NoError(t, err)
	certificatePEM, err := c.secrets.Authority.Sign(config.Identity.Peer, key.Public(), time.Hour)
	require.NoError(t, errors.Join(err, config.Identity.Replace(certificatePEM, key)))
	replaced, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Controllers = []string{replaced.Addr().String()}
	runInBackground(t, func(ctx context.Context) error { return clusterclient.RenewCertificates(ctx, config) })
	firstAttempt, err := replaced.Accept()
	require.NoError(t, err)
	require.NoError(t, errors.Join(replaced.Close(), firstAttempt.Close(), controllerlist.Save(config.DataDir, c.configs[0].Controllers)))
	harness.WaitUntil(t, "the certificate is renewed", func() bool { return time.Until(config.Identity.Certificate().NotAfter) > time.Hour })
}

// The client has no follower, like that of a host that is still starting.
func TestNodeWithSilentFeedStaysWithControllersThatAnswer(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	starting := clusterclient.NewForNode(c.provisionNode(pki.RoleHost, "starting"))
	defer starting.Close()
	_, err := starting.GetDataKey(t.Context())
	require.NoError(t, err)
	announcement := &clusterv1.AnnounceClusterRequest{ClusterId: "restored", Controllers: []string{controllertest.NewLoopbackIP() + ":7401"}}
	harness.WaitUntil(t, "the node refuses to move", func() bool {
		return connect.CodeOf(getError(starting.AnnounceCluster(t.Context(), connect.NewRequest(announcement)))) == connect.CodeFailedPrecondition
	})
}
