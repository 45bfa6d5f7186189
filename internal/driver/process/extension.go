//go:build linux

package process

import (
	"context"
	"fmt"
	"maps"

	"cirrus.example/cirrus/internal/sandbox/cgroup"
	"cirrus.example/cirrus/internal/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/snapshot/image"
)

// extension adapts language runtimes to sandboxes and snapshots. Every field but
// name is optional. A change that affects existing snapshots needs a new sandboxVersion.
type extension struct {
	name string
	// files appear read-only in every sandbox, by absolute path.
	files map[string][]byte
	// adjustEnvironment edits the environment, the user's variables included, before the boot.
	adjustEnvironment func(environment map[string]string, limits cgroup.Limits)
	// inspectProcesses runs while the app is stopped for the checkpoint. Every
	// restore applies patches before the app runs. A non-empty state is saved in
	// the snapshot, and enables afterRestore.
	inspectProcesses func(processes []checkpoint.StoppedProcess) (patches []image.Patch, state []byte, err error)
	// afterRestore runs once the app does, before the user's hook and the first request.
	afterRestore func(ctx context.Context, restored *instance, state []byte) error
}

var extensions = []extension{
	{name: "sizing", adjustEnvironment: setRuntimeSizes},
}

func listExtensionFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, extension := range extensions {
		maps.Copy(files, extension.files)
	}
	return files
}

// inspectProcesses completes manifest, and returns the patches of every extension.
func inspectProcesses(processes []checkpoint.StoppedProcess, manifest *manifest) (allPatches []image.Patch, err error) {
	for _, process := range processes {
		manifest.PIDs = append(manifest.PIDs, process.PID)
	}
	manifest.ExtensionStates = map[string][]byte{}
	for _, extension := range extensions {
		if extension.inspectProcesses == nil {
			continue
		}
		patches, state, err := extension.inspectProcesses(processes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", extension.name, err)
		}
		allPatches = append(allPatches, patches...)
		if len(state) > 0 {
			manifest.ExtensionStates[extension.name] = state
		}
	}
	return allPatches, nil
}

func runExtensionActions(ctx context.Context, restored *instance) error {
	for _, extension := range extensions {
		if state, exists := restored.snapshot.manifest.ExtensionStates[extension.name]; exists {
			if err := extension.afterRestore(ctx, restored, state); err != nil {
				return fmt.Errorf("%s: %w", extension.name, err)
			}
		}
	}
	return nil
}
