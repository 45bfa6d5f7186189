package controller_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/controllertest"
)

func TestWhichRevisionsShareASnapshot(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	digests := map[string]string{}
	for _, content := range []string{"one", "two"} {
		digest, err := c.api.UploadDirectory(t.Context(), "", writeApp(t, content), nil)
		require.NoError(t, err)
		digests[content] = digest
	}
	sharing, lowCap := &cirrusv1.Settings{ShareSnapshot: new(true)}, &cirrusv1.Settings{MaxConcurrency: new(int32(5))}
	firstUsers := map[string]string{} // step names by snapshot key
	for _, step := range []struct {
		name, service, content  string
		settings                *cirrusv1.Settings
		isRestart, deletesFirst bool
		expectedSharedStep      string // empty if the app must boot
	}{
		{name: "first", service: "a", content: "one"},
		{name: "equal service", service: "b", content: "one"},
		{name: "changed cap", service: "a", settings: lowCap, expectedSharedStep: "first"},
		{name: "changed mode", service: "a", settings: &cirrusv1.Settings{StartMode: new("Boot")}},
		{name: "reverted mode", service: "a", settings: &cirrusv1.Settings{StartMode: new("auto")}},
		{name: "equal files", service: "a", content: "one"},
		{name: "restart", service: "a", isRestart: true},
		{name: "after a delete", service: "b", content: "one", deletesFirst: true},
		{name: "sharing", service: "c", content: "one", settings: sharing},
		{name: "starts to share", service: "a", settings: sharing, expectedSharedStep: "sharing"},
		{name: "equal files while sharing", service: "a", content: "one", expectedSharedStep: "sharing"},
		{name: "restart while sharing", service: "a", isRestart: true},
		{name: "deploy after the restart", service: "a", content: "one", settings: sharing, expectedSharedStep: "restart while sharing"},
		{name: "new files", service: "c", content: "two"},
		{name: "new files after the restart", service: "a", content: "two", expectedSharedStep: "new files"},
		{name: "stops sharing", service: "a", settings: &cirrusv1.Settings{ShareSnapshot: new(false)}},
	} {
		if step.deletesFirst {
			require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: step.service})))
		}
		request := newDeployRequest(step.service)
		request.ArtifactDigest, request.Settings, request.Restart = digests[step.content], step.settings, step.isRestart
		require.NoError(t, getError(c.api.DeployRevision(t.Context(), request, nil)), step.name)
		revisions := c.hosts[0].GetService(step.service).Revisions
		key := revisions[len(revisions)-1].SnapshotKey
		require.Equal(t, step.expectedSharedStep, firstUsers[key], step.name)
		if firstUsers[key] == "" {
			firstUsers[key] = step.name
		}
	}
	_, err := c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "a", Settings: &cirrusv1.Settings{StartMode: new("fork")}})
	requireError(t, err, connect.CodeInvalidArgument, `start_mode "fork"`)
}

func TestRedeploysShareANewSnapshotAfterSystemFilesChange(t *testing.T) {
	var systemVersion atomic.Int64
	var versionsAtBoot sync.Map
	c := startCluster(t, clusterOptions{hooks: controllertest.Hooks{DescribeStart: func(spec *hostv1.BootSpec) *hostv1.StartDecision {
		version, _ := versionsAtBoot.LoadOrStore(spec.SnapshotKey, systemVersion.Load())
		return &hostv1.StartDecision{IsOutdated: spec.ChecksSystemFiles && version != systemVersion.Load()}
	}}})
	digest, err := c.api.UploadDirectory(t.Context(), "", writeApp(t, "one"), nil)
	require.NoError(t, err)
	deployService := func(service string) (snapshotKey string) {
		request := newDeployRequest(service)
		request.ArtifactDigest, request.Settings = digest, &cirrusv1.Settings{ShareSnapshot: new(true)}
		require.NoError(t, getError(c.api.DeployRevision(t.Context(), request, nil)))
		revisions := c.hosts[0].GetService(service).Revisions
		return revisions[len(revisions)-1].SnapshotKey
	}
	usedKeys := []string{deployService("a")}
	require.Equal(t, usedKeys[0], deployService("b"))
	for range 2 {
		systemVersion.Add(1)
		key := deployService("a")
		require.NotContains(t, usedKeys, key)
		require.Equal(t, key, deployService("a"))
		usedKeys = append(usedKeys, key)
	}
	require.Equal(t, usedKeys[2], deployService("b"))
}

func TestAnotherAppDoesNotInheritForcedCloning(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	digests := map[string]string{}
	forced := &cirrusv1.Settings{StartMode: new("clone")}
	for _, step := range []struct {
		content, command string
		settings         *cirrusv1.Settings
		expectedMode     string
	}{
		{"one", "./first", forced, "clone"},
		{"one", "./first", nil, "clone"},
		{"two", "./first", nil, "auto"},
		{"two", "./first", forced, "clone"},
		{"two", "./second", nil, "auto"},
		{"three", "./third", forced, "clone"},
		{"four", "./fourth", nil, "auto"},
	} {
		request := &cirrusv1.DeployRequest{Service: "a", Command: []string{step.command}, Settings: step.settings}
		if digests[step.content] == "" {
			digest, err := c.api.UploadDirectory(t.Context(), "", writeApp(t, step.content), nil)
			require.NoError(t, err)
			digests[step.content] = digest
		}
		request.ArtifactDigest = digests[step.content]
		require.NoError(t, getError(c.api.DeployRevision(t.Context(), request, nil)))
		require.Equal(t, step.expectedMode, c.getService("a").GetRevision().GetSettings().GetStartMode(), step)
	}
}
