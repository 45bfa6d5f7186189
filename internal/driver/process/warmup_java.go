//go:build linux

package process

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

//go:generate javaagent/generate.sh

// javaAgent initializes the JDK's classes for a first response, which every wake
// would otherwise do again (journal 150).
//
//go:embed javaagent/agent.jar
var javaAgent []byte

const (
	javaAgentPath     = rootfs.PlatformDirectory + "/warmup-agent.jar"
	javaWarmupTimeout = 10 * time.Second

	// The agent creates both files. It starts when the first is deleted, and deletes the second at its end.
	bootMarkerPath   = "tmp/.cirrus-boot"
	warmupMarkerPath = "tmp/.cirrus-warmup"
)

// javaAgentRefusal matches the output of a JVM that cannot load the agent, and so exits before the app starts.
var javaAgentRefusal = regexp.MustCompile(`Could not find agent library instrument|Module java\.instrument not found|processing of -javaagent failed`)

func needsJavaAgent(spec *driver.BuildSpec) bool {
	return path.Base(spec.Command[0]) == "java" && spec.StartMode != driver.StartBoot
}

// addJavaAgent uses an argument, because JVMs that an instance starts would inherit JAVA_TOOL_OPTIONS.
func addJavaAgent(command []string) []string {
	return slices.Concat(command[:1], []string{"-javaagent:" + javaAgentPath}, command[1:])
}

// runJavaAgent starts the agent of a ready app, if it has one, and waits for its
// end. It is only an optimization, so it ignores errors.
func runJavaAgent(ctx context.Context, box *sandbox.Sandbox) {
	initPID, err := box.ReadInitPID()
	if err != nil {
		return
	}
	root, err := os.OpenRoot(fmt.Sprintf("/proc/%d/root/proc/%d/root", initPID, image.RootPID)) // Init's may not be the image.
	if err != nil {
		return
	}
	defer root.Close()
	if root.Remove(bootMarkerPath) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, javaWarmupTimeout)
	defer cancel()
	pollUntil(ctx, func() bool {
		_, err := root.Lstat(warmupMarkerPath)
		return err != nil
	})
}
