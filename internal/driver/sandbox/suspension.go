//go:build linux

package sandbox

import (
	"context"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
)

// PauseEgress is egress.Endpoint.Pause.
func (s *Sandbox) PauseEgress() (*egress.Pause, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch {
	case s.hasExited:
		return nil, ErrExited
	case s.slot.endpoint == nil:
		return &egress.Pause{}, nil
	}
	return s.slot.endpoint.Pause()
}

// SaveCheckpoint is checkpoint.Save, and sets the options that describe the sandbox's files and users.
func (s *Sandbox) SaveCheckpoint(ctx context.Context, options checkpoint.Options) error {
	_, scratch := s.GetWritableDirectories()
	options.ScratchDirectories, options.HasOwnRoot, options.IDs = []string{scratch}, s.spec.Root.Image != nil, s.IDs()
	return checkpoint.Save(ctx, options)
}

// OpenUpperDirectory returns the changes that the app has made to the overlay.
func (s *Sandbox) OpenUpperDirectory() (*os.Root, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.hasExited {
		return nil, ErrExited
	}
	return os.OpenRoot("/proc/self/fd/" + strconv.Itoa(s.scratch) + "/" + upperDirectory)
}

// DuplicateMemoryDescriptor returns a copy of Memory().Descriptor() that stays valid after the sandbox's exit.
func (s *Sandbox) DuplicateMemoryDescriptor() (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.hasExited {
		return -1, ErrExited
	}
	return unix.FcntlInt(uintptr(s.memory.Descriptor()), unix.F_DUPFD_CLOEXEC, 0)
}
