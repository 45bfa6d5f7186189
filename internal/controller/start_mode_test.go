package controller_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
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
