//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestCPUUsageIsReadableUntilTheExit(t *testing.T) {
	d := startDriver(t, Config{})
	if d.poolConfig.Cgroups == nil {
		t.Skip("needs cgroups")
	}
	var controller driver.CPUController
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	spec.Limits.CPUMillicores, spec.OnCreated = 500, func(created driver.CPUController) { controller = created }
	restored := restoreSnapshot(t, d, spec)
	before, err := controller.ReadCPUUsage()
	require.NoError(t, err)
	for range 100 {
		callApp(t, restored, "/", "")
	}
	<-restored.Restored()
	after, err := controller.ReadCPUUsage()
	require.NoError(t, err)
	require.Greater(t, after.RunTime, before.RunTime)
	require.True(t, after.IsAppRunning)
	require.InDelta(t, 0.5, after.CoreLimit, 0)

	restored.Stop(0)
	require.NoError(t, waitForExit(t, restored))
	_, err = controller.ReadCPUUsage()
	require.Error(t, err, "the cgroup may belong to another instance by now")
}
