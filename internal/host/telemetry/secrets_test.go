package telemetry

import (
	"testing"

	"github.com/stretchr/testify/require"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/requestlog"
)

func TestKnownSecretsAreNotStored(t *testing.T) {
	store, secrets := Open(t.TempDir()), NewSecrets([]string{"two words"})
	line := requestlog.Line{Head: "id GET /hook/two%20words client", Status: 200, Outcome: requestlog.OutcomeComplete}
	store.LogRequest(webSource, "instance", secrets, &line)
	defer store.TrackInstance(webSource, secrets)()
	store.AddRefusals(webSource.Service, &telemetryv1.ServiceRefusals{Lines: []*telemetryv1.RequestLine{{Text: line.Encode()}}})
	entries := readRequestLog(t, store)
	require.Len(t, entries, 2)
	for _, entry := range entries {
		require.Regexp(t, ` id GET /hook/\[redacted\]$`, entry.Text)
	}
}
