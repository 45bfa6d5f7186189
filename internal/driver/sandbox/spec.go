//go:build linux

package sandbox

import (
	"context"
	"io"
	"time"

	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/driver/sandbox/seccomp"
	"cirrus.example/cirrus/internal/driver/snapshot/guard"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// StartMethod says how a sandbox's app will start.
type StartMethod int

const (
	// StartByRestore is for Sandbox.StartRestore.
	StartByRestore StartMethod = iota
	// StartByBoot is for Sandbox.Boot in a sandbox from the pool's reserve.
	StartByBoot
	// StartByBuildBoot is for Sandbox.Boot in a new slot, whose network namespace has no MAC address yet.
	StartByBuildBoot
)

// Spec describes a sandbox for Pool.Create.
type Spec struct {
	StartMethod StartMethod
	Limits      cgroup.Limits
	Root        Root
	Identity    Identity
	// Egress owns the outbound traffic from the start of the app.
	Egress egress.Tenant
	// DisablesEgress applies Sandbox.DisableEgress before the start of the app.
	DisablesEgress bool
	// QueuesNewThreads is that field of guard.Config. It requires StartByRestore.
	QueuesNewThreads bool
	// WallClockOffset is the argument of restore.AddWallClockOffset. It requires StartByRestore.
	WallClockOffset time.Duration
}

// Root describes the files that an app sees.
type Root struct {
	// Image, if set, is the whole root, and the other fields are empty.
	Image *imagefs.Root
	// ArtifactDirectory is the lowest layer of the app's directory.
	ArtifactDirectory string
	// ExtraLayer, if set, is a directory of the host that overlays ArtifactDirectory.
	ExtraLayer string
	// ReplacedFiles is nil unless the snapshot uses files that the host has since replaced. It requires StartByRestore.
	ReplacedFiles *ReplacedFiles
}

// Identity distinguishes an instance from the others of its service.
type Identity struct {
	// Hostnames has a random name in place of each empty one.
	Hostnames Hostnames
	// MACAddress is random if it is zero, except with StartByBuildBoot.
	MACAddress MACAddress
}

// Snapshot is the argument of Sandbox.StartRestore.
type Snapshot struct {
	Image *image.Image
	Mode  plan.Mode
	// ReadUpperArchive, if set, calls extract with the changes that layer.Archive saved.
	ReadUpperArchive func(extract func(archive io.Reader) error) error
	// ExpectedLoadBytes orders the restores of a burst, and is zero if unknown.
	ExpectedLoadBytes int64
}

// Create returns a sandbox in which no app runs yet.
func (p *Pool) Create(ctx context.Context, spec Spec) (sandbox *Sandbox, err error) {
	if spec.StartMethod == StartByBuildBoot {
		sandbox, err = p.createWithLimits(spec.Limits, useForBoot)
	} else {
		sandbox, err = p.acquireSandbox(ctx, spec.Limits)
	}
	if err != nil {
		return nil, err
	}
	if err := sandbox.applySpec(ctx, spec); err != nil {
		sandbox.Discard()
		return nil, err
	}
	return sandbox, nil
}

func (s *Sandbox) applySpec(ctx context.Context, spec Spec) (err error) {
	s.spec, s.hostnames = spec, completeHostnames(spec.Identity.Hostnames)
	var unavailableCalls []uint32
	if spec.Root.Image == nil {
		unavailableCalls = seccomp.SystemVCalls
	} else if err := s.prepareForImage(ctx); err != nil {
		return err
	}
	s.guard, err = guard.Install(ctx, s.channel, guard.Config{
		IsRestored: spec.StartMethod == StartByRestore, QueuesNewThreads: spec.QueuesNewThreads,
		Machine: s.view, CoreCount: float64(s.cpuMillicores) / 1000,
		RedirectsInitSignals: spec.Root.Image != nil, UnavailableCalls: unavailableCalls,
	})
	if err != nil {
		return err
	}
	if spec.DisablesEgress {
		s.DisableEgress()
	}
	if err := s.setMACAddress(ctx, spec.Identity.MACAddress); err != nil {
		return err
	}
	if spec.StartMethod != StartByRestore {
		return s.mountRoot(ctx) // A restore mounts it concurrently with the load of its memory.
	}
	if spec.Root.ReplacedFiles != nil {
		if err := s.provideReplacedFiles(ctx, spec.Root.ReplacedFiles); err != nil {
			return err
		}
	}
	if spec.WallClockOffset != 0 {
		return s.advanceWallClock(ctx, spec.WallClockOffset)
	}
	return nil
}
