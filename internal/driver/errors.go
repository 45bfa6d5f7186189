package driver

import (
	"errors"
	"fmt"
	"strings"
)

var (
	// ErrCorruptSnapshot means that a snapshot is missing, damaged or of another
	// compatibility class. None of it was executed; fetch or rebuild it.
	ErrCorruptSnapshot = errors.New("snapshot is missing or corrupt")
	// ErrDamagedSnapshot is the ErrCorruptSnapshot of a file that another host's copy can replace.
	// It is also the ExitError of an instance that was killed when it accessed a damaged page.
	ErrDamagedSnapshot = fmt.Errorf("%w", ErrCorruptSnapshot)
	// ErrNoCapacity means that the machine lacks the memory, processes or
	// descriptors for another instance.
	ErrNoCapacity = errors.New("host has no capacity for another instance")
	// ErrImagesUnsupported is the error of a build or restore of an image unless Driver.CanRunImages.
	ErrImagesUnsupported = errors.New("this host cannot run images, which need /dev/fuse and Linux 6.15")
	// ErrRestoreFailed means that an instance ended before the app read a request.
	ErrRestoreFailed = errors.New("restore failed")
	// ErrInstanceExited is returned by Instance.Connect after the exit.
	ErrInstanceExited = errors.New("instance has exited")
	// ErrSurvivalExpired means that the deadline of Driver.SetSurvivalDeadline passed.
	ErrSurvivalExpired = errors.New("survival timeout expired")
)

// BuildError is a build failure caused by the app or its settings, so another
// host would fail in the same way.
type BuildError struct {
	Cause  error
	Output string // the end of the app's stdout and stderr
}

func (e *BuildError) Error() string {
	output := strings.TrimSpace(e.Output)
	if output == "" {
		return e.Cause.Error() + " (the app wrote no output)"
	}
	return e.Cause.Error() + "\napp output:\n" + output
}

func (e *BuildError) Unwrap() error { return e.Cause }
