package artifactfs

import (
	"io/fs"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/fusemount/fusemounttest"
)

// stalledReader never answers a lookup.
type stalledReader struct {
	driver.ArtifactReader
	received chan struct{}
}

func (r stalledReader) Lstat(string, string) (fs.FileInfo, error) {
	r.received <- struct{}{}
	select {}
}

func TestHostThatIsKilledWithItsSentinelDuringALookupExits(t *testing.T) {
	fusemounttest.SkipWithoutMount(t, true)
	host := fusemounttest.StartHost(t, func() {
		reader := stalledReader{received: make(chan struct{})}
		f, err := Start(Config{IsPrivileged: true, WatchedPID: os.Getpid(), OnFailure: func() {}, Reader: reader, Logger: slog.Default()})
		require.NoError(t, err)
		go func() { _, _ = f.OpenTree(Tree{Name: "app"}) }()
		<-reader.received
		go f.evictNodes([]Tree{{Name: "other"}})
	})
	require.NoError(t, fusemounttest.KillWithSentinel(t, host, fusemounttest.ExitTimeout))
}
