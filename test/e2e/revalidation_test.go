package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestCachedPageIsReplacedAfterRollback(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	for index, content := range []string{"good", "broken"} {
		path := filepath.Join(directory, "page.txt")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1_700_000_000+int64(index), 0)))
		cluster.Deploy(t, "site", directory, nil, fileServerCommand)
	}
	cached := cluster.Get(t, "site", "/page.txt")
	cluster.RunCommand(t, "rollback", "site")
	require.Equal(t, "good", cluster.Get(t, "site", "/page.txt").Body)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("site", "/page.txt"), nil)
	require.NoError(t, err)
	request.Header.Set("If-Modified-Since", cached.Header.Get("Last-Modified"))
	response, err := cluster.NewHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var violation error
	if response.StatusCode == http.StatusNotModified {
		violation = errors.New("the conditional request got 304")
	}
	knownbug.Expect(t, "a static file server confirms a cached page that a rollback has changed", violation)
}
