//go:build linux

package process

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
)

const defaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// buildEnvironment returns an app's environment. Nothing comes from the host's.
func buildEnvironment(userVariables []string, port int, spec driver.RestoreSpec) []string {
	environment := map[string]string{
		"PATH":             defaultPath,
		"HOME":             rootfs.ScratchDirectory,
		"LANG":             "C.UTF-8",
		"PYTHONUNBUFFERED": "1", // output buffered at the checkpoint would be repeated by every instance
		// The check for a new version would leave npm with an open connection, whose close stops a suspended instance.
		"NPM_CONFIG_UPDATE_NOTIFIER": "false",
	}
	if spec.Image != nil {
		environment["HOME"] = spec.Image.Home
		delete(environment, "LANG") // The image may lack that locale.
	}
	for _, variable := range userVariables {
		key, value, _ := strings.Cut(variable, "=")
		environment[key] = value
	}
	environment["PORT"] = strconv.Itoa(port)
	setRuntimeSizes(environment, applyDefaultLimits(spec.Limits))
	disableMemoryReducer(environment, spec.Image == nil)
	var variables []string
	for key, value := range environment {
		variables = append(variables, key+"="+value)
	}
	slices.Sort(variables)
	return variables
}

// prependOption adds option before the user's own options in a variable, which therefore win.
func prependOption(environment map[string]string, key, option string) {
	environment[key] = strings.TrimSpace(option + " " + environment[key])
}

// setRuntimeSizes sizes heaps and thread pools for the instance's limits. By
// default, runtimes leave most of a machine's memory to other programs.
func setRuntimeSizes(environment map[string]string, limits cgroup.Limits) {
	cpuCount := (limits.CPUMillicores + 999) / 1000
	if environment["GOMAXPROCS"] == "" {
		environment["GOMAXPROCS"] = strconv.Itoa(cpuCount)
	}
	prependOption(environment, "JAVA_TOOL_OPTIONS",
		fmt.Sprintf("-XX:ActiveProcessorCount=%d -XX:MaxRAM=%d -XX:MaxRAMPercentage=70", cpuCount, limits.MemoryBytes))
	prependOption(environment, "NODE_OPTIONS", fmt.Sprintf("--max-old-space-size=%d", limits.MemoryBytes*3/4>>20))
}
