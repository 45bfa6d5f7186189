package artifacts

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSuccessIsSharedUntilItsCallerReleasesIt(t *testing.T) {
	var group verificationGroup
	callCount := 0
	runVerification := func(key string, expectedCount int) (release func()) {
		t.Helper()
		release, err := group.run(t.Context(), key, func() error { callCount++; return nil })
		if err != nil || callCount != expectedCount {
			t.Fatalf("run(%q) returned %v after %d verifications, expected nil after %d", key, err, callCount, expectedCount)
		}
		return release
	}
	releaseFirst := runVerification("a", 1)
	runVerification("a", 1)()
	runVerification("a", 1)
	runVerification("b", 2)
	releaseFirst()
	runVerification("a", 3)
}

func TestWaiterVerifiesAfterFailureOrLeavesWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group verificationGroup
		errFirst, errSecond := errors.New("first"), errors.New("second")
		go func() {
			if _, err := group.run(t.Context(), "a", func() error { time.Sleep(time.Minute); return errFirst }); !errors.Is(err, errFirst) {
				t.Errorf("the first call returned %v, expected %v", err, errFirst)
			}
		}()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := group.run(ctx, "a", func() error { return errSecond }); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the call with a timeout returned %v, expected %v", err, context.DeadlineExceeded)
		}
		if _, err := group.run(t.Context(), "a", func() error { return errSecond }); !errors.Is(err, errSecond) {
			t.Errorf("the waiting call returned %v, expected %v", err, errSecond)
		}
	})
}
