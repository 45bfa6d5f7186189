package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func TestLogsCannotControlTheTerminal(t *testing.T) {
	const controls = "\x1b\x7f\u009b\u202e\u2066"
	for _, useJSON := range []bool{false, true} {
		var output strings.Builder
		batch := &cirrusv1.GetLogsResponse{Entries: []*cirrusv1.LogEntry{{Text: "é" + controls}}}
		require.NoError(t, printer{stdout: &output, useJSON: useJSON}.printLogs(batch))
		require.False(t, strings.ContainsAny(output.String(), controls), "%q", output.String())
		require.Contains(t, output.String(), "é")
		if useJSON {
			var entry struct{ Text string }
			require.NoError(t, json.Unmarshal([]byte(output.String()), &entry))
			require.Equal(t, "é"+controls, entry.Text)
		}
	}
}
