package controller_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/controllertest"
)

func TestRedeployKeepsUnsetSettingsAndReusesSnapshot(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	request := newDeployRequest("web")
	request.Settings = &cirrusv1.Settings{IdleTimeout: durationpb.New(10 * time.Millisecond)}
	request.Env, request.Secrets = map[string]string{"A": "1"}, map[string]string{"KEY": "value"}
	first, err := c.api.DeployDirectory(t.Context(), writeApp(t, "one"), request, nil)
	require.NoError(t, err)
	require.Equal(t, "http://web.localhost", first.Url)
	require.Equal(t, "http://r1--web.localhost", first.PreviewUrl)

	_, err = c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Secrets: request.Secrets, Settings: &cirrusv1.Settings{MaxConcurrency: new(int32(5))}})
	require.NoError(t, err)
	record := c.hosts[0].GetService("web")
	require.EqualValues(t, 5, record.MaxConcurrency)
	require.EqualValues(t, 2, record.CapVersion)
	require.EqualValues(t, 10*time.Millisecond, record.Revisions[1].IdleTimeoutNanos)
	require.Equal(t, record.Revisions[0].SnapshotKey, record.Revisions[1].SnapshotKey)
	require.Equal(t, request.Env, c.getService("web").Revision.Env)

	_, err = c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Secrets: map[string]string{"KEY": "other"}})
	require.NoError(t, err)
	require.NotEqual(t, record.Revisions[0].SnapshotKey, c.hosts[0].GetService("web").Revisions[2].SnapshotKey)
}

func TestRejectedDeployChangesNothing(t *testing.T) {
	c := startCluster(t, clusterOptions{hooks: controllertest.Hooks{
		OnBuild: func(_ context.Context, request *hostv1.BuildSnapshotRequest) (*hostv1.BuildFailure, error) {
			switch request.Spec.Command[0] {
			case "crash":
				return &hostv1.BuildFailure{Message: "the app exited", Output: "panic: boom\n"}, nil
			case "large":
				return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("the disk is full"))
			}
			return nil, nil
		},
	}})
	c.deployApp("web", "one")
	type request = cirrusv1.DeployRequest
	type settings = cirrusv1.Settings
	for message, invalid := range map[string]*request{
		`service "Web" must consist`:                    {Service: "Web"},
		`service "web.other" must consist`:              {Service: "web.other"},
		"idle_timeout 5ms is below the minimum of 10ms": {Service: "web", Settings: &settings{IdleTimeout: durationpb.New(5 * time.Millisecond)}},
		"max_concurrency 0 is below the minimum of 1":   {Service: "web", Settings: &settings{MaxConcurrency: new(int32(0))}},
		"memory 512B is below the minimum":              {Service: "web", Settings: &settings{MemoryBytes: new(int64(512))}},
		`readiness_path "/a\r\nX: y" must start with /`: {Service: "web", Settings: &settings{ReadinessPath: new("/a\r\nX: y")}},
		"cpu 0.05 is below the minimum of 0.1":          {Service: "web", Settings: &settings{CpuMillicores: new(int32(50))}},
		`protocol "h3" is neither`:                      {Service: "web", Settings: &settings{Protocol: new("h3")}},
		"env PORT is set by the platform":               {Service: "web", Env: map[string]string{"PORT": "80"}},
		`env name "A=B" must match`:                     {Service: "web", Env: map[string]string{"A=B": ""}},
		"above the maximum of 131072":                   {Service: "web", Env: map[string]string{"A": strings.Repeat("x", 200_000)}},
		"command is empty":                              {Service: "web", Command: []string{""}},
		"is not a SHA-256 hash":                         {Service: "web", ArtifactDigest: "../x"},
	} {
		requireError(t, getError(c.api.Deploy(t.Context(), invalid)), connect.CodeInvalidArgument, message)
	}
	requireError(t, getError(c.api.Deploy(t.Context(), &request{Service: "other"})), connect.CodeNotFound, `service "other" not found`)
	requireError(t, getError(c.api.Deploy(t.Context(), &request{Service: "web", ArtifactDigest: strings.Repeat("0", 64)})), connect.CodeAborted, "upload it again")
	requireError(t, getError(c.api.Deploy(t.Context(), &request{Service: "web", Command: []string{"crash"}})), connect.CodeFailedPrecondition, "panic: boom")
	requireError(t, getError(c.api.Deploy(t.Context(), &request{Service: "web", Command: []string{"large"}})), connect.CodeResourceExhausted, "the disk is full")
	require.Equal(t, "r1", c.getService("web").Service.Revision)
	require.Equal(t, "r2", c.deployApp("web", "two"))
}

func TestRollbackSelectsRevisionsThatServed(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	rollBack := func() string {
		response, err := c.api.Rollback(t.Context(), &cirrusv1.RollbackRequest{Service: "web"})
		require.NoError(t, err)
		require.Equal(t, response.Revision, c.getService("web").Service.Revision)
		return response.Revision
	}
	c.deployApp("web", "one")
	c.deployApp("web", "two")
	c.deployApp("web", "broken")
	require.Equal(t, "r2", rollBack())
	require.NoError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", NoTraffic: true})))
	require.Equal(t, "r5", c.deployApp("web", "also broken"))
	require.Equal(t, "r2", rollBack())
	require.Equal(t, "r1", rollBack())
	requireError(t, getError(c.api.Rollback(t.Context(), &cirrusv1.RollbackRequest{Service: "web"})), connect.CodeFailedPrecondition, "no earlier revision")

	split := &cirrusv1.SetTrafficRequest{Service: "web", Traffic: []*cirrusv1.TrafficTarget{{Revision: "4", Percent: 10}, {Revision: "r2", Percent: 80}}}
	requireError(t, getError(c.api.SetTraffic(t.Context(), split)), connect.CodeInvalidArgument, "sum to 90")
	split.Traffic[1].Percent = 90
	require.NoError(t, getError(c.api.SetTraffic(t.Context(), split)))
	require.Len(t, c.hosts[0].GetService("web").Traffic, 2)
	require.Equal(t, "r2", rollBack())
}

func TestPruningKeepsServingRevision(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	for range 15 {
		require.NoError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", NoTraffic: true})))
	}
	response, err := c.api.ListRevisions(t.Context(), &cirrusv1.ListRevisionsRequest{Service: "web"})
	require.NoError(t, err)
	require.Len(t, response.Revisions, 11)
	require.Equal(t, "r1", response.Revisions[10].Revision)
	requireError(t, getError(c.api.Rollback(t.Context(), &cirrusv1.RollbackRequest{Service: "web", Revision: "r2"})), connect.CodeNotFound, "has no revision r2")
}

func TestDeleteKeepsRevisionNumbersAndForgetsSettings(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	require.NoError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Secrets: map[string]string{"KEY": "value"}})))
	for range 2 {
		require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "web", IdempotencyKey: "key"})))
	}
	require.True(t, c.hosts[0].GetService("web").Deleted)
	requireError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "web"})), connect.CodeNotFound, "not found")
	require.Equal(t, "r3", c.deployApp("web", "two"))
	require.Empty(t, c.getService("web").Revision.SecretNames)
	requireError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", IdempotencyKey: "key"})), connect.CodeInvalidArgument, "different request")
}

func TestConcurrentChangesOnAllControllersTakeEffectOnce(t *testing.T) {
	const changeCount = 12
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	var group sync.WaitGroup
	for _, config := range c.configs {
		api := c.newClient(c.secrets.AdminToken, config)
		for index := range changeCount {
			name := fmt.Sprint("V", index)
			group.Go(func() {
				assert.NoError(t, getError(api.DeployRevision(t.Context(), &cirrusv1.DeployRequest{Service: "web", Env: map[string]string{name: ""}, IdempotencyKey: name}, nil)))
			})
		}
	}
	group.Wait()
	require.Len(t, c.getService("web").Revision.Env, changeCount)
	require.EqualValues(t, 1+changeCount, c.hosts[0].GetService("web").LastRevision)
}

func TestAnotherControllerFinishesInterruptedDeploy(t *testing.T) {
	for _, step := range []string{"snapshot", "push"} {
		t.Run(step, func(t *testing.T) {
			var callCount atomic.Int32
			reached := make(chan struct{})
			blockFirstCall := func(ctx context.Context, currentStep string) error {
				if currentStep == step && callCount.Add(1) == 1 {
					close(reached)
					<-ctx.Done()
				}
				return ctx.Err()
			}
			c := startCluster(t, clusterOptions{controllerCount: 3, hooks: controllertest.Hooks{
				OnBuild: func(ctx context.Context, _ *hostv1.BuildSnapshotRequest) (*hostv1.BuildFailure, error) {
					return nil, blockFirstCall(ctx, "snapshot")
				},
				OnApply: func(ctx context.Context) error { return blockFirstCall(ctx, "push") },
			}})
			go func() {
				<-reached
				c.stops[0]()
			}()
			require.Equal(t, "r1", c.deployApp("web", "one"))
			require.GreaterOrEqual(t, callCount.Load(), int32(2))
			require.EqualValues(t, 1, c.hosts[0].GetService("web").LastRevision)
			require.Equal(t, "one", c.fetchApp("web"))
		})
	}
}

func TestDeployFailsIfAReplicaCanNeverRunTheRevision(t *testing.T) {
	var code atomic.Uint32
	c := startCluster(t, clusterOptions{hostCount: 3, hooks: controllertest.Hooks{OnReplicate: func(*controllertest.Host) error {
		return connect.NewError(connect.Code(code.Load()), errors.New("this host cannot run images"))
	}}})
	code.Store(uint32(connect.CodeInternal))
	c.deployApp("web", "one")
	c.waitForReplicas("web", 3)
	require.Equal(t, "r2", c.deployApp("web", "two"), "another failure of a copy is tolerated")

	code.Store(uint32(connect.CodeUnimplemented))
	_, err := c.api.DeployDirectory(t.Context(), writeApp(t, "three"), newDeployRequest("web"), nil)
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	require.Regexp(t, `host-\d: this host cannot run images`, err.Error())
	require.Equal(t, "r2", c.getService("web").Service.Revision)
}

func TestAcknowledgementWaitsUntilSilentHostIsFenced(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 3})
	c.deployApp("web", "one")
	c.waitForReplicas("web", 3)
	c.hosts[2].Stop()
	require.Equal(t, "r2", c.deployApp("web", "two"))
	require.Contains(t, []string{"fenced", "dead"}, c.getNodeState("host-2"))
	require.EqualValues(t, 2, c.hosts[0].GetService("web").LastRevision)
	require.EqualValues(t, 2, c.hosts[1].GetService("web").LastRevision)
}
