package controller_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cluster/seal"
)

func (c *testCluster) createToken(request *cirrusv1.CreateTokenRequest) (api *client.Client, id string) {
	response, err := c.api.CreateToken(c.t.Context(), request)
	require.NoError(c.t, err)
	return c.newClient(response.Secret, c.configs[len(c.configs)-1]), response.Token.Id
}

func (c *testCluster) createTenant(project string, quota *cirrusv1.Quota) *client.Client {
	require.NoError(c.t, getError(c.api.SetProject(c.t.Context(), &cirrusv1.SetProjectRequest{Name: project, Quota: quota, AllowedDomains: &cirrusv1.DomainList{Names: []string{"example.com"}}})))
	api, _ := c.createToken(&cirrusv1.CreateTokenRequest{Project: project})
	return api
}

// callReads and callWrites return the result of every call that names a service.
func callReads(t *testing.T, api *client.Client, project, service string) []error {
	ctx := t.Context()
	return []error{
		getError(api.GetService(ctx, &cirrusv1.GetServiceRequest{Project: project, Service: service})),
		getError(api.ListRevisions(ctx, &cirrusv1.ListRevisionsRequest{Project: project, Service: service})),
		getError(api.ListLeases(ctx, &cirrusv1.ListLeasesRequest{Project: project, Service: service})),
		getError(api.GetLogs(ctx, &cirrusv1.GetLogsRequest{Project: project, Service: service})),
		getError(api.GetUsage(ctx, &cirrusv1.GetUsageRequest{Project: project, Service: service})),
		getError(api.ListDomains(ctx, &cirrusv1.ListDomainsRequest{Project: project, Service: service})),
	}
}

func callWrites(t *testing.T, api *client.Client, project, service string) []error {
	ctx := t.Context()
	return []error{
		getError(api.Deploy(ctx, &cirrusv1.DeployRequest{Project: project, Service: service})),
		getError(api.Rollback(ctx, &cirrusv1.RollbackRequest{Project: project, Service: service})),
		getError(api.SetTraffic(ctx, &cirrusv1.SetTrafficRequest{Project: project, Service: service})),
		getError(api.SetDomain(ctx, &cirrusv1.SetDomainRequest{Project: project, Service: service, Name: "new.example.com"})),
		getError(api.DeleteService(ctx, &cirrusv1.DeleteServiceRequest{Project: project, Service: service})),
	}
}

func requireCodes(t *testing.T, code connect.Code, results []error) {
	t.Helper()
	for _, err := range results {
		requireError(t, err, code, "")
	}
}

func TestTenantCannotReachAnotherProject(t *testing.T) {
	c, ctx := startCluster(t, clusterOptions{}), t.Context()
	owner, other := c.createTenant("owner", nil), c.createTenant("other", nil)
	digest, err := owner.UploadDirectory(ctx, "", writeApp(t, "private"), nil)
	require.NoError(t, err)
	request := &cirrusv1.DeployRequest{Service: "web", ArtifactDigest: digest, Command: []string{"./app"}}
	response, err := owner.Deploy(ctx, request)
	require.NoError(t, err)
	require.Equal(t, "http://web.owner.localhost", response.Url)
	require.NoError(t, getError(owner.SetDomain(ctx, &cirrusv1.SetDomainRequest{Service: "web", Name: "app.example.com"})))

	for code, names := range map[connect.Code][2]string{
		connect.CodePermissionDenied: {"owner", "web"},
		connect.CodeNotFound:         {"", "web"},
		connect.CodeInvalidArgument:  {"", "web.owner"},
	} {
		requireCodes(t, code, append(callReads(t, other, names[0], names[1]), callWrites(t, other, names[0], names[1])...))
	}
	requireCodes(t, connect.CodePermissionDenied, []error{
		getError(other.ListServices(ctx, &cirrusv1.ListServicesRequest{AllProjects: true})),
		getError(other.GetUsage(ctx, &cirrusv1.GetUsageRequest{AllProjects: true})),
		getError(other.FindMissingBlobs(ctx, &cirrusv1.FindMissingBlobsRequest{Project: "owner"})),
		getError(other.ListNodes(ctx, &cirrusv1.ListNodesRequest{})),
		getError(other.CreateToken(ctx, &cirrusv1.CreateTokenRequest{Project: "owner"})),
	})
	missing, err := other.FindMissingBlobs(ctx, &cirrusv1.FindMissingBlobsRequest{Digests: []string{digest}})
	require.NoError(t, err)
	require.Equal(t, []string{digest}, missing.Digests)
	requireError(t, getError(other.Deploy(ctx, request)), connect.CodeAborted, "incomplete")
	listing, err := other.ListServices(ctx, &cirrusv1.ListServicesRequest{})
	require.NoError(t, err)
	require.Zero(t, listing.TotalCount)

	require.NoError(t, getError(other.DeployDirectory(ctx, writeApp(t, "private"), newDeployRequest("web"), nil)))
	require.NotEqual(t, c.hosts[0].GetService("web.owner").Revisions[0].SnapshotKey, c.hosts[0].GetService("web.other").Revisions[0].SnapshotKey)
	requireError(t, getError(other.SetDomain(ctx, &cirrusv1.SetDomainRequest{Service: "web", Name: "APP.example.com."})), connect.CodeAlreadyExists, "another project")
	requireError(t, getError(other.SetDomain(ctx, &cirrusv1.SetDomainRequest{Service: "web", Name: "web.owner.localhost"})), connect.CodeInvalidArgument, "cluster's domain")
	requireError(t, getError(other.DeleteDomain(ctx, &cirrusv1.DeleteDomainRequest{Name: "app.example.com"})), connect.CodeNotFound, "not found")
}

func TestTenantAddsOnlyAllowedDomains(t *testing.T) {
	c, ctx := startCluster(t, clusterOptions{}), t.Context()
	tenant := c.createTenant("team", nil)
	require.NoError(t, getError(tenant.DeployDirectory(ctx, writeApp(t, "one"), newDeployRequest("web"), nil)))
	setDomain := func(api *client.Client, name string) error {
		return getError(api.SetDomain(ctx, &cirrusv1.SetDomainRequest{Project: "team", Service: "web", Name: name}))
	}
	setAllowedDomains := func(list *cirrusv1.DomainList) error {
		return getError(c.api.SetProject(ctx, &cirrusv1.SetProjectRequest{Name: "team", AllowedDomains: list}))
	}
	requireError(t, setAllowedDomains(&cirrusv1.DomainList{Names: []string{"*.team.test"}}), connect.CodeInvalidArgument, `"*.team.test"`)
	require.NoError(t, setAllowedDomains(&cirrusv1.DomainList{Names: []string{"Team.test."}}))
	require.NoError(t, setAllowedDomains(nil))

	require.NoError(t, setDomain(tenant, "team.test"))
	require.NoError(t, setDomain(tenant, "a.b.TEAM.test"))
	for _, name := range []string{"app.example.com", "other-team.test", "team.test.example.org"} {
		requireError(t, setDomain(tenant, name), connect.CodePermissionDenied, "--allowed-domains")
	}
	require.NoError(t, setDomain(c.api, "app.example.com"))
	require.NoError(t, setDomain(tenant, "app.example.com"), "a project can change a domain that it has")
}

func TestReadTokenRevocationAndExpiry(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	reader, id := c.createToken(&cirrusv1.CreateTokenRequest{Scope: "read"})
	for _, err := range callReads(t, reader, "", "web") {
		require.NoError(t, err)
	}
	requireCodes(t, connect.CodePermissionDenied, append(callWrites(t, reader, "", "web"), getError(reader.UploadBlob(t.Context(), &cirrusv1.UploadBlobRequest{}))))
	logs, err := reader.FollowLogs(t.Context(), &cirrusv1.GetLogsRequest{Service: "web"})
	require.NoError(t, err)
	require.True(t, logs.Receive())

	require.NoError(t, getError(c.api.RevokeToken(t.Context(), &cirrusv1.RevokeTokenRequest{Id: id})))
	requireCodes(t, connect.CodeUnauthenticated, callReads(t, reader, "", "web"))
	require.False(t, logs.Receive())
	requireError(t, logs.Err(), connect.CodeUnauthenticated, "revoked")

	expired, _ := c.createToken(&cirrusv1.CreateTokenRequest{Ttl: durationpb.New(time.Nanosecond)})
	requireError(t, callReads(t, expired, "", "web")[0], connect.CodeUnauthenticated, "expired")
	joiner, _ := c.createToken(&cirrusv1.CreateTokenRequest{Scope: "join-host"})
	requireCodes(t, connect.CodePermissionDenied, callReads(t, joiner, "", "web"))
}

func TestQuotasHoldUnderConcurrentDeploys(t *testing.T) {
	c, ctx := startCluster(t, clusterOptions{}), t.Context()
	tenant := c.createTenant("small", &cirrusv1.Quota{MaxServices: new(int32(3)), MaxConcurrency: new(int32(10)), MaxStorageBytes: new(int64(10_000)), MaxDomains: new(int32(1))})
	directory := writeApp(t, "one")
	require.NoError(t, getError(tenant.DeployDirectory(ctx, directory, newDeployRequest("web"), nil)))
	var successCount atomic.Int32
	var group sync.WaitGroup
	for index := range 12 {
		group.Go(func() {
			if _, err := tenant.DeployDirectory(ctx, directory, newDeployRequest(fmt.Sprint("web-", index)), nil); err == nil {
				successCount.Add(1)
			} else {
				assert.ErrorContains(t, err, "quota of 3 services")
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 2, successCount.Load())
	require.NoError(t, getError(tenant.SetDomain(ctx, &cirrusv1.SetDomainRequest{Service: "web", Name: "a.example.com"})))
	large := make([]byte, 20_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	requireCodes(t, connect.CodeResourceExhausted, []error{
		getError(tenant.Deploy(ctx, &cirrusv1.DeployRequest{Service: "web", Settings: &cirrusv1.Settings{MaxConcurrency: new(int32(11))}})),
		getError(tenant.UploadDirectory(ctx, "", writeApp(t, string(large)), nil)),
		getError(tenant.SetDomain(ctx, &cirrusv1.SetDomainRequest{Service: "web", Name: "b.example.com"})),
	})
}

func TestRecreatedProjectInheritsNoToken(t *testing.T) {
	c, ctx := startCluster(t, clusterOptions{}), t.Context()
	tenant := c.createTenant("team", nil)
	require.NoError(t, getError(tenant.DeployDirectory(ctx, writeApp(t, "one"), newDeployRequest("web"), nil)))
	requireError(t, getError(c.api.DeleteProject(ctx, &cirrusv1.DeleteProjectRequest{Name: "team"})), connect.CodeFailedPrecondition, "still has 1")
	require.NoError(t, getError(tenant.DeleteService(ctx, &cirrusv1.DeleteServiceRequest{Service: "web"})))
	require.NoError(t, getError(c.api.DeleteProject(ctx, &cirrusv1.DeleteProjectRequest{Name: "team"})))
	c.createTenant("team", nil)
	requireCodes(t, connect.CodeUnauthenticated, callReads(t, tenant, "", "web"))
}

func TestSecretReachesOnlyHosts(t *testing.T) {
	const secret = "the-database-password"
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	require.NoError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Secrets: map[string]string{"KEY": secret}, IdempotencyKey: "key"})))
	requireError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Env: map[string]string{"KEY": secret}})), connect.CodeInvalidArgument, "KEY is a secret")
	require.Equal(t, []string{"KEY"}, c.getService("web").Revision.SecretNames)
	require.NotContains(t, c.getService("web").String(), secret)

	spec, err := c.hosts[0].Client.GetBootSpec(t.Context(), "web", 2)
	require.NoError(t, err)
	key, err := c.hosts[0].Client.GetDataKey(t.Context())
	require.NoError(t, err)
	plaintext, err := key.Open(spec.SealedSecrets["KEY"], seal.FormatSecretContext("default", "KEY"))
	require.NoError(t, err)
	require.Equal(t, secret, string(plaintext))
	requireError(t, getError(c.newRouterClient().GetDataKey(t.Context())), connect.CodePermissionDenied, "")
	c.stops[0]()
	c.requireNotOnDisk(0, secret)
}
