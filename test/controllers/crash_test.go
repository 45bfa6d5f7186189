package controllers_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/test/harness"
)

func TestDeployTakesEffectOnceWhenControllerIsKilledAtEachStep(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	directory, file := t.TempDir(), cluster.ReadClusterFile()
	require.NoError(t, os.CopyFS(directory, os.DirFS(harness.BuildTestApp(t))))
	for index, step := range []string{"store", "snapshot", "commit", "push", "done"} {
		victimIndex := index % 3
		victim, err := client.New(client.Config{URLs: file.ListAPIURLs()[victimIndex : victimIndex+1], Token: file.Token})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "step"), []byte(step), 0o600))
		request := &cirrusv1.DeployRequest{Service: "web", Command: []string{"./testapp"}, Env: map[string]string{"STEP": step}, IdempotencyKey: step}
		harness.WaitUntil(t, "the deploy reaches the step "+step, func() bool {
			if request.ArtifactDigest, err = victim.UploadDirectory(t.Context(), "", directory, nil); err != nil {
				return false
			}
			events, err := victim.DeployWithProgress(t.Context(), request)
			if err != nil {
				return false
			}
			defer events.Close()
			for events.Receive() {
				if events.Msg().Step == step {
					cluster.SignalNode(fmt.Sprint("controller-", victimIndex), syscall.SIGKILL)
					return true
				}
			}
			return false
		})

		result, err := cluster.API.DeployDirectory(t.Context(), directory, request, nil)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("r", index+1), result.Revision)
		info := cluster.GetAppInfo(t, "web")
		require.Contains(t, info.Environment, "STEP="+step)
		require.Equal(t, result.Revision, info.ResponseHeader.Get("Cirrus-Revision"))
	}
}
