//go:build linux

package process

import (
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/preload"
)

const pythonDirectory = "/etc/cirrus/python"

func addPythonFiles(files map[string][]byte) {
	files[pythonDirectory+"/sitecustomize.py"] = preload.PythonTracker
}

// addPythonPreload makes CPython record its use of entropy. An app whose command replaces PYTHONPATH is not cloned.
func addPythonPreload(environment map[string]string) {
	directories := []string{pythonDirectory}
	if environment["PYTHONPATH"] != "" { // An empty entry would add the working directory.
		directories = append(directories, environment["PYTHONPATH"])
	}
	environment["PYTHONPATH"] = strings.Join(directories, ":")
}
