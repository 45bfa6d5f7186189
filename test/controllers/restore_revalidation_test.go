package controllers_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestRestoredRevisionConfirmsNoPageOfALostRevision(t *testing.T) {
	t.Parallel()
	site, directory := installCluster(t, "8"), t.TempDir()
	host, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	deployPage := func(content string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "info"), []byte(content), 0o600))
		site.runCommand("deploy", "site", directory, "--", "sh", "-c", "exec /usr/bin/python3 -m http.server --bind 0.0.0.0 $PORT")
	}
	deployPage("restored")
	restoreCommand, backupTime := site.createBackup(), time.Now()
	harness.WaitUntil(t, "a new file gets a later date", func() bool { return time.Since(backupTime) > 1100*time.Millisecond })
	deployPage("lost")
	cached := router.waitForAppInfo("site")
	require.Equal(t, "lost", cached.Body)
	killMachines(site.controllers[0])

	site.createFirstController("restored-0", restoreCommand...)
	restartAfterExit(t, router, host)
	require.Equal(t, "restored", router.waitForAppInfo("site").Body)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("site", "/info"), nil)
	require.NoError(t, err)
	request.Header.Set("If-Modified-Since", cached.Header.Get("Last-Modified"))
	response, err := router.newHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var violation error
	if response.StatusCode == http.StatusNotModified {
		violation = errors.New("the conditional request got 304")
	}
	knownbug.Expect(t, "a restored revision confirms a page of a revision that the backup lacks", violation)
}
