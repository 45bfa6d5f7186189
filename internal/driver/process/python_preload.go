//go:build linux

package process

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/preload"
)

const (
	pythonDirectory = "/etc/cirrus/python"
	// pythonPreloadVariable omits the preload if its value is "false".
	pythonPreloadVariable = "CIRRUS_PYTHON_PRELOAD"
)

func addPythonFiles(files map[string][]byte) {
	files[pythonDirectory+"/sitecustomize.py"] = preload.PythonTracker
}

// addPythonPreload makes CPython record its use of entropy. An app whose command replaces PYTHONPATH is not cloned.
func addPythonPreload(environment map[string]string) {
	if environment[pythonPreloadVariable] == "false" {
		return
	}
	directories := []string{pythonDirectory}
	if environment["PYTHONPATH"] != "" { // An empty entry would add the working directory.
		directories = append(directories, environment["PYTHONPATH"])
	}
	environment["PYTHONPATH"] = strings.Join(directories, ":")
}

// mayNeedUnsetPythonPath reports whether a failed boot may have a command that sets PYTHONPATH only if it is unset.
func (b *build) mayNeedUnsetPythonPath() bool {
	isConfigured := slices.ContainsFunc(b.plan.Environment, func(variable string) bool {
		return strings.HasPrefix(variable, "PYTHONPATH=") || strings.HasPrefix(variable, pythonPreloadVariable+"=")
	})
	return !isConfigured && strings.Contains(b.output.String(), "No module named")
}
