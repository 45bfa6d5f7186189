//go:build linux

package process

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
)

func TestFirstResumeLoadsTheAppAndTheSecondOnlyItsWorkingSet(t *testing.T) {
	t.Parallel()
	const appPageCount = 4096 // of which each request accesses 17
	app := startStatefulApp(t, driver.StartBoot)
	countHotPages := func() int {
		app.resumeInstance(app.suspendInstance())
		app.sendRequest()
		resumed := app.instance.(*instance)
		reader, err := resumed.snapshot.getImage(resumed.origin.spec).OpenReader()
		require.NoError(t, err)
		defer reader.Close()
		return len(reader.ListPages(pagefile.Hot))
	}
	require.Greater(t, countHotPages(), appPageCount)
	require.Less(t, countHotPages(), appPageCount/2)
	app.verifyAndStop()
}

func TestResumeTracksSinglePagesAndGivesTheAppNoUserfaultfd(t *testing.T) {
	t.Parallel()
	if !restore.CanTrackAccesses() {
		t.Skip("needs /dev/userfaultfd and Linux 6.7")
	}
	app := startStatefulApp(t, driver.StartBoot)
	app.resumeInstance(app.suspendInstance())
	app.sendRequest()
	box := app.instance.(*instance).sandbox
	accesses := box.SampleAccesses()
	require.True(t, accesses.IsExact)
	// Every page is cached in a first resume, so fault-around would map runs of 16.
	runCount := 0
	for page := range accesses.Mapped.All() {
		if !accesses.Mapped.Contains(page + 1) {
			runCount++
		}
	}
	require.Less(t, accesses.Mapped.Len(), 10*runCount)
	visitProcesses(box, func(process appProcess) bool {
		paths, _ := filepath.Glob(procfs.FormatPath(process.pid, "fd/*"))
		require.NotEmpty(t, paths)
		for _, path := range paths {
			target, _ := os.Readlink(path)
			require.NotContains(t, target, "userfaultfd")
		}
		return true
	})
	app.verifyAndStop()
}

func TestGenerationsShareBytecodeOnDiskUntilAnotherFileIsWritten(t *testing.T) {
	t.Parallel()
	app, artifactDirectory := &statefulApp{T: t, driver: startDriver(t, Config{})}, t.TempDir()
	probe, err := os.ReadFile(os.Getenv(artifactVariable) + "/probe")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(artifactDirectory+"/probe", probe, 0o755))
	require.NoError(t, os.WriteFile(artifactDirectory+"/app.py", nil, 0o644))
	app.spec = buildSnapshot(t, app.driver, driver.BuildSpec{ArtifactDirectory: artifactDirectory, StartMode: driver.StartBoot})
	app.instance = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender)
	runGeneration := func(script string) *extractedLayer {
		require.Empty(t, callApp(t, app.instance, "/shell", script))
		app.resumeInstance(app.suspendInstance())
		return app.instance.(*instance).snapshot.layer
	}
	first := runGeneration("mkdir __pycache__; echo 1 > __pycache__/app.1.pyc")
	require.NotNil(t, first)
	require.Same(t, first, runGeneration("true"))
	second := runGeneration("echo 2 > __pycache__/app.2.pyc")
	require.FileExists(t, second.formatPath()+"/__pycache__/app.2.pyc")
	require.Same(t, second, runGeneration("echo 3 > token"))
	require.Same(t, second, runGeneration("true"))
	require.NoFileExists(t, second.formatPath()+"/token")
	require.Equal(t, "1 2 3", callApp(t, app.instance, "/shell", "echo $(cat __pycache__/* token)"))

	app.suspendInstance().Discard()
	require.Eventually(t, func() bool {
		entries, err := os.ReadDir(app.driver.layers.diskDirectory)
		return err == nil && len(entries) == 0
	}, testTimeout, pollInterval)
}
