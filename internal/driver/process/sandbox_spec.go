//go:build linux

package process

import (
	"cmp"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
)

// buildSandboxSpec describes the sandbox of any instance, whether it boots, clones or resumes.
func buildSandboxSpec(source *snapshot, spec driver.RestoreSpec, options restoreOptions, log *instanceLog) sandbox.Spec {
	root := sandbox.Root{Image: spec.Image, ArtifactDirectory: spec.ArtifactDirectory, ReplacedFiles: options.replacedFiles}
	if source.layer != nil {
		root.ExtraLayer = source.layer.formatPath()
	}
	return sandbox.Spec{
		StartMethod: options.startMethod,
		Limits:      applyDefaultLimits(spec.Limits),
		Root:        root,
		Identity:    sandbox.Identity{Hostnames: source.hostnames, MACAddress: options.macAddress},
		Egress: egress.Tenant{
			Project: spec.Project, WriteNotice: log.writeNotice, Kept: options.connections, IsIsolated: options.isolatesEgress,
		},
		QueuesNewThreads: options.startMethod == sandbox.StartByRestore && source.metadata.Summary().HasGoScheduler,
		DisablesEgress:   options.disablesEgress,
		WallClockOffset:  cmp.Or(options.wallClockOffset, options.addedTimeAsleep),
	}
}
