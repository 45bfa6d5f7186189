//go:build linux

package process

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// uppercaseSecret has no character of the text around it.
const uppercaseSecret = "JKLQUVWXYZJJKKLLQQUUVV"

func TestDroppedOutputRevealsNoPartOfASecret(t *testing.T) {
	for _, separator := range []string{"\n", " "} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			filter := outputFilter{sink: func(chunk []byte) { output.Write(chunk) }, secrets: []string{uppercaseSecret}, withheld: make(chan []byte, 1)}
			filter.startOutput(false)
			for chunk := range slices.Chunk([]byte(strings.Repeat("key="+uppercaseSecret+separator, 200_000)), 4096) {
				filter.writeChunk(chunk)
				time.Sleep(time.Millisecond)
			}
			filter.endOutput(false)
			require.True(t, strings.Contains(output.String(), "cirrus: dropped"))
			require.False(t, strings.ContainsAny(output.String(), uppercaseSecret))
		})
	}
}

func TestTruncatedOutputOfAFailedBuildRevealsNoPartOfASecret(t *testing.T) {
	t.Parallel()
	err := startDriver(t, Config{}).BuildSnapshot(t.Context(), completeSpec(t, driver.BuildSpec{
		Command: []string{"sh", "-c", "echo $0; yes | head -c 16370", uppercaseSecret}, Secrets: []string{uppercaseSecret},
	}))
	var failure *driver.BuildError
	require.ErrorAs(t, err, &failure)
	require.False(t, strings.ContainsAny(failure.Output, uppercaseSecret), "%.40s", failure.Output)
}

func TestSecretThatSpansASuspensionIsRedacted(t *testing.T) {
	t.Parallel()
	app := &statefulApp{T: t, driver: startDriver(t, Config{})}
	app.spec = buildSnapshot(t, app.driver, driver.BuildSpec{Secrets: []string{uppercaseSecret}})
	app.spec.Log = app.output.writeChunk
	app.instance = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender)
	require.Empty(t, callApp(t, app.instance, "/shell", "printf key="+uppercaseSecret[:2]+" > /proc/2/fd/1"))
	app.resumeInstance(app.suspendInstance())
	require.Empty(t, callApp(t, app.instance, "/shell", "echo "+uppercaseSecret[2:]+" > /proc/2/fd/1"))
	app.instance.Stop(0)
	require.NoError(t, waitForExit(t, app.instance))
	require.Equal(t, "key=[redacted]\n", app.output.String())
}
