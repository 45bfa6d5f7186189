//go:build linux

package process

import (
	"context"
	"os"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
)

// The timer of V8's memory reducer is in the snapshot and expires during sleep, so every wake would
// repeat a full collection (journal 373). NODE_OPTIONS refuses the flags that turn it off.
const (
	nodeDirectory = rootfs.PlatformDirectory + "/node"
	// nodeWrapperBody is loaded by a wrapper in PATH, which adds --no-memory-reducer to the
	// command line. It hides those arguments, since some programs copy execArgv to NODE_OPTIONS.
	nodeWrapperBody = `if (process.execArgv[0] === "--no-memory-reducer") process.execArgv.splice(0, 3);`
	// nodePreload is for a process that bypasses the wrapper. It suffices unless the boot has a full collection.
	nodePreload     = `try { require("v8").setFlagsFromString("--no-memory-reducer-for-small-heaps"); } catch (error) {}`
	nodePreloadPath = nodeDirectory + "/preload.cjs"
	// nodePreloadVariable omits the wrapper and the preload if its value is "false".
	nodePreloadVariable = "CIRRUS_NODE_PRELOAD"
)

// nodeInstallDirectories are in the order of the default PATH.
var nodeInstallDirectories = []string{"/usr/local/bin", "/usr/bin"}

func addNodeFiles(files map[string][]byte) {
	files[nodePreloadPath] = []byte(nodePreload)
	for _, directory := range nodeInstallDirectories {
		// The kernel appends the wrapper's own path. A shell script would drop variables whose names have a dot.
		files[nodeDirectory+directory+"/node"] = []byte("#!/usr/bin/env -S " + directory + "/node --no-memory-reducer --require\n" + nodeWrapperBody)
	}
}

// disableMemoryReducer omits the wrapper for an image, whose env may lack the option -S.
func disableMemoryReducer(environment map[string]string, usesHostFiles bool) {
	if environment[nodePreloadVariable] == "false" {
		return
	}
	prependOption(environment, "NODE_OPTIONS", "--require="+nodePreloadPath)
	for _, directory := range nodeInstallDirectories {
		if _, err := os.Stat(directory + "/node"); err == nil && usesHostFiles && environment["PATH"] == defaultPath {
			environment["PATH"] = nodeDirectory + directory + ":" + defaultPath
		}
	}
}

// bootWithOptionalPreload boots again if the files in nodeDirectory are refused, as under Node's permission model.
func (b *build) bootWithOptionalPreload(ctx context.Context) (*instance, error) {
	app, err := b.bootApp(ctx)
	if err == nil || !strings.Contains(b.output.String()+err.Error(), nodeDirectory+"/") {
		return app, err
	}
	b.logChunk([]byte("cirrus: this app cannot use " + nodeDirectory + "; starting it again with " + nodePreloadVariable + "=false\n"))
	b.plan.Environment = append(slices.Clip(b.plan.Environment), nodePreloadVariable+"=false")
	return b.bootApp(ctx)
}
