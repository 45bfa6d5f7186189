package checkpoint

import (
	"errors"
	"time"
)

const (
	retryInterval = 10 * time.Millisecond
	retryTimeout  = 20 * time.Second
)

// TransientError is an error of Options.WhileStopped that may depend on the moment
// at which the app stopped. Save lets the app run, and tries again for 20 seconds.
// With a Suspension, that is left to the caller.
type TransientError struct{ Cause error }

func (e *TransientError) Error() string { return e.Cause.Error() }

func (s *saver) stopAndRunCallbacks() error {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		if err := s.stopTree(); err != nil {
			return err
		}
		err := s.runCallbacks()
		if _, isTransient := errors.AsType[*TransientError](err); !isTransient || s.Suspension != nil || time.Now().After(deadline) {
			return err
		}
		s.resumeTree()
		s.processes, s.stopTime = nil, time.Time{}
	}
}
