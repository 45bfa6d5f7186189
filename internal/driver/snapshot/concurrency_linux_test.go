package snapshot_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/plan"
)

func TestBusyProcessTreeResumesWhereItStopped(t *testing.T) {
	t.Parallel()
	for range *seedCount {
		booted := bootApp(t, "/mnt/server", "0")
		booted.getBody("/busy")
		restored := restoreImage(t, booted.saveImage(), plan.Mapped)
		require.Empty(t, restored.getBody("/busy"))
		restored.stop()
	}
}

func TestGuardServesConcurrentCallsAndSurvivesKills(t *testing.T) {
	t.Parallel()
	booted := bootApp(t, "/mnt/server", "0")
	booted.getBody("/prepare-discards")
	saved := booted.saveImage()
	for index := range *seedCount {
		require.Empty(t, restoreImage(t, saved, plan.Mapped).getBody("/discard"))

		// stop returns only if the guard reaps a thread that it has attached.
		killed := restoreImage(t, saved, plan.Mapped)
		connection := killed.sendRequest("/discard")
		time.Sleep(time.Duration(index%10) * time.Millisecond)
		killed.stop()
		connection.Close()
	}
}

func TestNodeHeapNeedsFewMappings(t *testing.T) {
	t.Parallel()
	state, err := bootApp(t, getServerCommand(t, "node", "100")...).saveImage().ReadState()
	require.NoError(t, err)
	const heapPageCount = 100 << 20 / (256 << 10)
	require.Less(t, len(state.Processes[0].Mappings), heapPageCount)
}
