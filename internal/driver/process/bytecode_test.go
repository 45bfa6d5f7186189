//go:build linux

package process

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestOnlyBytecodeOfTheArtifactIsNotConfidential(t *testing.T) {
	artifactDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(artifactDirectory, fstest.MapFS{"app.py": {}, "shop/views.py": {}}))
	for name, expected := range map[string]bool{
		"__pycache__/app.cpython-311.pyc":              true,
		"shop/__pycache__/views.cpython-311.opt-1.pyc": true,
		"shop/__pycache__/app.cpython-311.pyc":         false,
		"__pycache__/generated.cpython-311.pyc":        false,
		"app.py":                                       false,
		"credentials.json":                             false,
	} {
		require.Equal(t, expected, hasOnlyBytecode(fstest.MapFS{name: {}}, artifactDirectory), name)
	}
	require.False(t, hasOnlyBytecode(fstest.MapFS{"hunter2": {Mode: fs.ModeDir}}, artifactDirectory))
}
