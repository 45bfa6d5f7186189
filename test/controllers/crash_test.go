package controllers_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

var crashRoundCount = flag.Int("crash-rounds", 6, "number of erased disks in TestAcknowledgedWritesSurviveKillsDuringRejoin")

func TestDeployTakesEffectOnceWhenControllerIsKilledAtEachStep(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	directory, file := t.TempDir(), cluster.ReadClusterFile()
	require.NoError(t, os.CopyFS(directory, os.DirFS(harness.BuildTestApp(t))))
	for index, step := range []string{"store", "snapshot", "commit", "push", "done"} {
		targetIndex := index % 3
		target, err := client.New(client.Config{URLs: file.ListAPIURLs()[targetIndex : targetIndex+1], Token: file.Token})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "step"), []byte(step), 0o600))
		request := &cirrusv1.DeployRequest{Service: "web", Command: []string{"./testapp"}, Env: map[string]string{"STEP": step}, IdempotencyKey: step}
		harness.WaitUntil(t, "the deploy reaches the step "+step, func() bool {
			if request.ArtifactDigest, err = target.UploadDirectory(t.Context(), "", directory, nil); err != nil {
				return false
			}
			events, err := target.DeployWithProgress(t.Context(), request)
			if err != nil {
				return false
			}
			defer events.Close()
			for events.Receive() {
				if events.Msg().Step == step {
					cluster.SignalNode(fmt.Sprint("controller-", targetIndex), syscall.SIGKILL)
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

// The kills fall into the steps of a start: the disk check, the addition as a learner, the catch-up and the promotion.
func TestAcknowledgedWritesSurviveKillsDuringRejoin(t *testing.T) {
	t.Parallel()
	site, random := installCluster(t, "8"), rand.New(rand.NewPCG(1, 2))
	site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	api := site.newClient()
	for round := range *crashRoundCount {
		require.NoError(t, api.Retry(t.Context(), func() error {
			_, err := api.SetProject(t.Context(), &cirrusv1.SetProjectRequest{Name: fmt.Sprint("project-", round)})
			return err
		}))
		erased := site.controllers[random.IntN(3)]
		erased.stopProcess(syscall.SIGKILL)
		require.NoError(t, os.RemoveAll(filepath.Join(erased.dataDir, "store")))
		erased.startProcess()
		for _, target := range []*machine{erased, site.controllers[random.IntN(3)], site.controllers[random.IntN(3)]} {
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			target.stopProcess(syscall.SIGKILL)
			target.startProcess()
		}
		for _, controller := range site.controllers {
			controller.waitUntilReady()
		}
	}
	for _, url := range site.listAPIURLs() {
		listing, err := site.newClient(url).ListProjects(t.Context(), &cirrusv1.ListProjectsRequest{})
		require.NoError(t, err)
		require.Len(t, listing.Projects, 1+*crashRoundCount)
	}
}
