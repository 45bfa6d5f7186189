package preload

import (
	"bytes"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// An app may bring Python 2, for which an annotation is a syntax error that also hides the app's own sitecustomize.
func TestPythonTrackerHasNoAnnotations(t *testing.T) {
	command := exec.CommandContext(t.Context(), "python3", "-c", `
import ast, sys
print([node.lineno for node in ast.walk(ast.parse(sys.stdin.read()))
       if getattr(node, "annotation", None) or getattr(node, "returns", None) or isinstance(node, ast.JoinedStr)])`)
	command.Stdin = bytes.NewReader(PythonTracker)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "[]\n", string(output), "lines with Python 3 syntax")
}
