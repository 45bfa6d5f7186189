package snapshot_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// checkMappedScenario returns an error if a mapped restore of scenario reports knownFailure. An eager one must pass.
func checkMappedScenario(t *testing.T, scenario, knownFailure string) error {
	saved := bootScenario(t, scenario).saveImage()
	require.Equal(t, "ok", restoreImage(t, saved, plan.Eager).getBody("/check"))
	body := restoreImage(t, saved, plan.Mapped).getBody("/check")
	if body == "ok" {
		return nil
	}
	require.Equal(t, knownFailure, body)
	return errors.New(body)
}

func TestDiscardKeepsARangeExcludedFromForks(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a discard clears MADV_DONTFORK", checkMappedScenario(t, "check_fork_exclusion_after_discard", "MADV_DONTFORK changed"))
}

func TestDiscardAfterMlockallLocksNothing(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a conversion inherits MCL_FUTURE", checkMappedScenario(t, "check_discard_after_mlockall", "the first discard locked the range"))
}
