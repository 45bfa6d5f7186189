package controller_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/test/harness"
)

type clusterService = clusterv1connect.ClusterServiceClient

func (c *testCluster) newRouterClient() *clusterclient.Client {
	return clusterclient.NewForNode(c.provisionNode(pki.RoleRouter, "router-0"))
}

func TestHolderReceivesShardUntilItIsRemoved(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3, hostCount: 5})
	c.deployApp("web", "one")
	index := naming.ComputeShard("web", c.configs[0].ShardCount)
	holder := c.hosts[4]
	// Placement may still move the shard, which fails the condition.
	updateHolders := func(add, remove []string) {
		harness.WaitUntil(t, "the home changes the holders", func() bool {
			return slices.ContainsFunc(c.hosts, func(host *controllertest.Host) bool {
				shard := host.Follower.GetShard(index)
				change := &clusterv1.HolderChange{Shard: index, ExpectedStoreRevision: shard.GetStoreRevision(), Incarnation: host.Follower.GetNode(host.Config.Name).GetIncarnation()}
				change.Add, change.Remove = add, remove
				request := &clusterv1.UpdateHoldersRequest{Changes: []*clusterv1.HolderChange{change}}
				err := host.Client.UpdateHolders(t.Context(), request)
				if err == nil {
					require.Equal(t, shard.Home, host.Config.Name)
					requireError(t, host.Client.UpdateHolders(t.Context(), request), connect.CodeFailedPrecondition, "is not the home")
					require.NoError(t, holder.Follower.Sync(t.Context()))
				}
				return err == nil
			})
		})
	}
	require.NoError(t, holder.WaitUntilReady(t.Context()))
	require.NoError(t, getError(c.api.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: "host-4"})))
	harness.WaitUntil(t, "the drained host is no replica", func() bool { return !slices.Contains(c.getService("web").Replicas, "host-4") })

	updateHolders([]string{"host-4"}, nil)
	require.NotNil(t, holder.GetService("web"))
	c.deployApp("web", "two")
	require.EqualValues(t, 2, holder.GetService("web").LastRevision)
	updateHolders(nil, []string{"host-4"})
	require.Nil(t, holder.GetService("web"))
}

func TestRouterFeedSurvivesControllersAndRestartsFromCache(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	config := clusterclient.FollowerConfig{CachePath: filepath.Join(t.TempDir(), "cache")}
	follower := clusterclient.NewFollower(c.newRouterClient(), config)
	stopFollower := runInBackground(t, follower.Run)
	for index := range c.configs {
		c.stops[index]()
		name := fmt.Sprintf("app-%d.example.com", index)
		require.NoError(t, c.api.Retry(t.Context(), func() error {
			return getError(c.api.SetDomain(t.Context(), &cirrusv1.SetDomainRequest{Service: "web", Name: name}))
		}))
		harness.WaitUntil(t, "the router has the domain", func() bool { return follower.GetDomain(name) != nil })
		c.startController(index)
		c.waitForController(index)
	}
	stopFollower()

	for index := range c.configs {
		c.stops[index]()
	}
	follower = clusterclient.NewFollower(c.newRouterClient(), config)
	runInBackground(t, follower.Run)
	harness.WaitUntil(t, "the router has loaded its cache", func() bool { return follower.GetCluster() != nil })
	require.Equal(t, "web", follower.GetDomain("app-2.example.com").GetServiceKey())
	require.Equal(t, "host-0", follower.GetShard(0).GetHome())
	require.Zero(t, follower.GetRevision())
}

func TestDomainKeyIsEncryptedAndDeletedWithService(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	follower := clusterclient.NewFollower(c.newRouterClient(), clusterclient.FollowerConfig{})
	runInBackground(t, follower.Run)
	// A node's file is a certificate and its key together, as many servers store them.
	name := pki.FormatServerName(pki.RoleRouter, "site")
	combined, err := os.ReadFile(pki.KeyPairPath(c.provisionNode(pki.RoleRouter, "site").DataDir))
	require.NoError(t, err)
	request := &cirrusv1.SetDomainRequest{Service: "web", Name: "other.example.com", CertificatePem: string(combined), PrivateKeyPem: string(combined)}
	requireError(t, getError(c.api.SetDomain(t.Context(), request)), connect.CodeInvalidArgument, "not other.example.com")
	request.Name = name
	domain, err := c.api.SetDomain(t.Context(), request)
	require.NoError(t, err)
	require.True(t, domain.CertificateExpireTime.AsTime().After(time.Now()))
	require.NoError(t, follower.Sync(t.Context()))
	require.Equal(t, combined, follower.GetDomain(name).PrivateKeyPem)

	repeated, err := c.api.SetDomain(t.Context(), &cirrusv1.SetDomainRequest{Service: "web", Name: name})
	require.NoError(t, err)
	require.Equal(t, domain.String(), repeated.String(), "a request without a certificate keeps the supplied one")
	require.NoError(t, follower.Sync(t.Context()))
	require.Equal(t, combined, follower.GetDomain(name).PrivateKeyPem)

	require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "web"})))
	require.NoError(t, follower.Sync(t.Context()))
	require.Nil(t, follower.GetDomain(name))
	c.stops[0]()
	c.requireNotOnDisk(0, string(combined[len(combined)-200:]))
}

func TestAcmeStorageHasValuesAndExclusiveLocks(t *testing.T) {
	router, ctx := startCluster(t, clusterOptions{}).newRouterClient(), t.Context()
	for _, key := range []string{"a/1", "a/2", "ab"} {
		require.NoError(t, getError(clusterclient.Invoke(ctx, router, clusterService.PutAcmeValue, &clusterv1.PutAcmeValueRequest{Key: key, Value: []byte(key)})))
	}
	require.NoError(t, getError(clusterclient.Invoke(ctx, router, clusterService.DeleteAcmeValue, &clusterv1.DeleteAcmeValueRequest{Key: "a"})))
	listing, err := clusterclient.Invoke(ctx, router, clusterService.ListAcmeKeys, &clusterv1.ListAcmeKeysRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"ab"}, listing.Keys)
	value, err := clusterclient.Invoke(ctx, router, clusterService.GetAcmeValue, &clusterv1.GetAcmeValueRequest{Key: "ab"})
	require.NoError(t, err)
	require.Equal(t, "ab", string(value.Value))

	setLock := func(owner string, ttl time.Duration) bool {
		response, err := clusterclient.Invoke(ctx, router, clusterService.SetAcmeLock, &clusterv1.SetAcmeLockRequest{Name: "lock", Owner: owner, TtlNanos: int64(ttl)})
		require.NoError(t, err)
		return response.Succeeded
	}
	require.True(t, setLock("first", time.Hour))
	require.False(t, setLock("second", time.Hour))
	require.False(t, setLock("second", 0))
	require.True(t, setLock("first", time.Nanosecond))
	require.True(t, setLock("second", time.Hour), "the lock has expired")
}

func TestRepeatedUsageReportCountsOnce(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	for _, sequence := range []uint64{1, 1, 2} {
		require.NoError(t, getError(clusterclient.Invoke(t.Context(), c.hosts[0].Client, clusterService.ReportUsage, &clusterv1.ReportUsageRequest{
			ReporterId: "process", Sequence: sequence, Services: []*clusterv1.ServiceUsage{
				{ServiceKey: string(naming.FormatIdentity("web", c.hosts[0].GetService("web").ServiceId)), RequestCount: 10, InstanceSeconds: 1.5, WakeSamples: []*clusterv1.WakeSample{{TimeUnixMillis: int64(sequence), LatencyMicros: 2500}}},
				{ServiceKey: "web.other", RequestCount: 1},
			},
		})))
	}
	for _, request := range []*cirrusv1.GetUsageRequest{{Service: "web"}, {}, {AllProjects: true}} {
		usage, err := c.api.GetUsage(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, map[bool]int64{false: 20, true: 22}[request.AllProjects], usage.RequestCount)
		require.InDelta(t, 3, usage.InstanceSeconds, 1e-9)
		require.Len(t, usage.WakeSamples, 2)
	}
}

func TestCertificateIsRenewedAfterHalfOfLifetime(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	config := c.provisionNode(pki.RoleRouter, "router-0")
	key, err := pki.GenerateKey()
	require.NoError(t, err)
	certificatePEM, err := c.secrets.Authority.Sign(config.Identity.Peer, key.Public(), time.Hour)
	require.NoError(t, err)
	require.NoError(t, config.Identity.Replace(certificatePEM, key))
	runInBackground(t, func(ctx context.Context) error { return clusterclient.RenewCertificates(ctx, config) })
	harness.WaitUntil(t, "the stored certificate is renewed", func() bool {
		stored, err := pki.Load(config.DataDir)
		return err == nil && stored.Peer == config.Identity.Peer && time.Until(stored.Certificate().NotAfter) > pki.CertificateLifetime/2
	})
}
