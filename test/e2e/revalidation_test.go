package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func writeDatedPage(t *testing.T, directory, content string, offsetSeconds int64) {
	t.Helper()
	require.NoError(t, os.MkdirAll(directory, 0o700))
	path := filepath.Join(directory, "page.txt")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1_700_000_000+offsetSeconds, 0)))
}

// deployDatedPage returns the Last-Modified of the deployed page.
func deployDatedPage(t *testing.T, cluster *harness.Cluster, content string, offsetSeconds int64) string {
	t.Helper()
	directory := t.TempDir()
	writeDatedPage(t, directory, content, offsetSeconds)
	cluster.Deploy(t, "site", directory, nil, fileServerCommand)
	return cluster.Get(t, "site", "/page.txt").Header.Get("Last-Modified")
}

func revalidatePage(t *testing.T, cluster *harness.Cluster, lastModified string) (status int) {
	t.Helper()
	status, _ = sendConditionalRequest(t, cluster, lastModified)
	return status
}

func sendConditionalRequest(t *testing.T, cluster *harness.Cluster, lastModified string) (status int, header http.Header) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("site", "/page.txt"), nil)
	require.NoError(t, err)
	request.Header.Set("If-Modified-Since", lastModified)
	response, err := cluster.NewHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, response.Header
}

func TestCachedPageIsReplacedAfterRollback(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	firstDate, secondDate, thirdDate := deployDatedPage(t, cluster, "1", 0), deployDatedPage(t, cluster, "2", 10), deployDatedPage(t, cluster, "3", 20)
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, thirdDate))

	cluster.RunCommand(t, "rollback", "site", "r1")
	require.Equal(t, "1", cluster.Get(t, "site", "/page.txt").Body)
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, thirdDate))
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, secondDate))
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, firstDate))

	cluster.RunCommand(t, "update", "site", "--env=NAME=value")
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, thirdDate))
}

func TestCachedPageIsReplacedAfterDeployWithAConstantFileTime(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	date := deployDatedPage(t, cluster, "1", 0)
	deployDatedPage(t, cluster, "2", 0)
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, date))
}

func TestRunningRevisionConfirmsNoPageOfItsCanary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	deployDatedPage(t, cluster, "1", 0)
	cluster.RunCommand(t, "update", "site", "--idle-timeout=5m")
	pinnedClient := cluster.NewHTTPClient()
	pinnedClient.Transport.(*http.Transport).DisableKeepAlives = false
	defer pinnedClient.CloseIdleConnections()
	fetchStatus := func(lastModified string) (status int, revision string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, harness.FormatURL("site", "/page.txt"), nil)
		require.NoError(t, err)
		request.Header.Set("If-Modified-Since", lastModified)
		response, err := pinnedClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode, response.Header.Get("Cirrus-Revision")
	}
	fetchStatus("")
	canaryDate := deployDatedPage(t, cluster, "2", 10)
	cluster.RunCommand(t, "traffic", "site", "r2=90", "r3=10")
	status, revision := fetchStatus(canaryDate)
	require.Equal(t, "r2", revision)
	require.Equal(t, http.StatusOK, status)

	cluster.RunCommand(t, "traffic", "site", "r3=100")
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, canaryDate))
}

// deployWithSetup runs setupCommand before the file server, and returns the Last-Modified of the page.
func deployWithSetup(t *testing.T, cluster *harness.Cluster, directory, setupCommand string, flags ...string) string {
	t.Helper()
	cluster.Deploy(t, "site", directory, flags, []string{"sh", "-c", setupCommand + " && " + fileServerCommand[2]})
	return cluster.Get(t, "site", "/page.txt").Header.Get("Last-Modified")
}

func writeAlternativePages(t *testing.T) (directory string) {
	t.Helper()
	directory = t.TempDir()
	writeDatedPage(t, filepath.Join(directory, "public"), "public", 100)
	writeDatedPage(t, filepath.Join(directory, "maintenance"), "maintenance", 110)
	return directory
}

func TestCachedPageOfADeletedServiceIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	date := deployDatedPage(t, cluster, "1", 0)
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, date))
	cluster.RunCommand(t, "delete", "site")
	deployDatedPage(t, cluster, "2", 0)
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, date))
}

func TestCachedPageOfAnotherCommandIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), writeAlternativePages(t)
	date := deployWithSetup(t, cluster, directory, "cd maintenance")
	cluster.RunCommand(t, "update", "site", "--env=NAME=value")
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, date))
	deployWithSetup(t, cluster, directory, "cd public")
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, date))
}

func TestCachedPageThatTheCommandWroteIsReplacedAfterRollback(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), writeAlternativePages(t)
	const setupCommand = "cp $SOURCE/page.txt /tmp && cd /tmp"
	deployWithSetup(t, cluster, directory, setupCommand, "--env=SOURCE=public")
	deployTime := time.Now()
	harness.WaitUntil(t, "a new file gets a later date", func() bool { return time.Since(deployTime) > 1100*time.Millisecond })
	date := deployWithSetup(t, cluster, directory, setupCommand, "--env=SOURCE=maintenance")
	cluster.RunCommand(t, "rollback", "site")
	require.Equal(t, "public", cluster.Get(t, "site", "/page.txt").Body)
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, date))
}

func TestCachedPageOfARestoredPathIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), writeAlternativePages(t)
	date := deployDatedPage(t, cluster, "2", 10)
	cluster.Deploy(t, "site", directory, nil, fileServerCommand)
	writeDatedPage(t, directory, "1", 0)
	cluster.Deploy(t, "site", directory, nil, fileServerCommand)
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, date))
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, cluster.Get(t, "site", "/page.txt").Header.Get("Last-Modified")))
}

func TestCachedPageOfAPrunedRevisionIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	prunedDate, retainedDate := deployDatedPage(t, cluster, "4", 200), deployDatedPage(t, cluster, "5", 210)
	for index := range 12 {
		cluster.RunCommand(t, "update", "site", fmt.Sprintf("--idle-timeout=%dm", index+2))
	}
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, retainedDate))
	deployDatedPage(t, cluster, "2", 0)
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, prunedDate))
}

func TestCachedPageOfADomainsPreviousServiceIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	date := deployDatedPage(t, cluster, "1", 0)
	cluster.RunCommand(t, "domain", "add", "site", "shop.test")
	cluster.RunCommand(t, "domain", "add", "site", "shop.test")
	cluster.RunCommand(t, "domain", "remove", "shop.test")
	cluster.RunCommand(t, "domain", "add", "site", "shop.test")
	cluster.DeployTestApp(t, "other")
	cluster.RunCommand(t, "domain", "add", "other", "shop.test")
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, date))
	cluster.RunCommand(t, "domain", "add", "site", "shop.test")
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, date))
	cluster.RunCommand(t, "update", "site", "--env=NAME=value")
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, date))
}

func TestOlderRevisionConfirmsNoPageWrittenDuringASplit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	uploadedDate, laterDate := deployDatedPage(t, cluster, "1", 0), time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	cluster.RunCommand(t, "update", "site", "--env=NAME=value")
	cluster.RunCommand(t, "traffic", "site", "r1=99", "r2=1")
	harness.WaitUntil(t, "r1 answers 200", func() bool { return revalidatePage(t, cluster, laterDate) == http.StatusOK })
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, uploadedDate))
	cluster.RunCommand(t, "traffic", "site", "r1=100")
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, laterDate))
}

func TestCachedPageOfAnUncomparedSourceIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	date := deployWithSetup(t, cluster, writeAlternativePages(t), "cd $SOURCE", "--env=SOURCE=maintenance")
	cluster.RunCommand(t, "update", "site", "--env=SOURCE=public")
	require.Equal(t, "public", cluster.Get(t, "site", "/page.txt").Body)
	var violation error
	if revalidatePage(t, cluster, date) == http.StatusNotModified {
		violation = errors.New("the conditional request got 304")
	}
	knownbug.Expect(t, "a static file server confirms a cached page from a directory that a variable had selected", violation)
}

func TestPromotedRevisionConfirmsNoPageThatItsPredecessorWrote(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	uploadedDate := deployDatedPage(t, cluster, "1", 0)
	cluster.RunCommand(t, "update", "site", "--env=NAME=value", "--no-traffic")
	deployTime := time.Now()
	harness.WaitUntil(t, "a new file gets a later date", func() bool { return time.Since(deployTime) > 1100*time.Millisecond })
	writtenDate := time.Now().UTC().Format(http.TimeFormat)
	cluster.RunCommand(t, "traffic", "site", "r2=100")
	require.Equal(t, http.StatusOK, revalidatePage(t, cluster, writtenDate))
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, uploadedDate))
}

func TestDeployConfirmsNoPageWrittenDuringItsBuild(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), writeAlternativePages(t)
	const setupCommand = "cp $SOURCE/page.txt /tmp && cd /tmp && touch -d @$WRITE_TIME page.txt"
	buildTime := time.Now().Unix()
	date := deployWithSetup(t, cluster, directory, setupCommand, "--env=SOURCE=maintenance", fmt.Sprint("--env=WRITE_TIME=", buildTime+1))
	cluster.RunCommand(t, "update", "site", "--env=SOURCE=public", fmt.Sprint("--env=WRITE_TIME=", buildTime))
	require.Equal(t, "public", cluster.Get(t, "site", "/page.txt").Body)
	var violation error
	if revalidatePage(t, cluster, date) == http.StatusNotModified {
		violation = errors.New("the conditional request got 304")
	}
	knownbug.Expect(t, "a new revision confirms a page that its predecessor wrote after the new one's boot", violation)
}

func TestDeployConfirmsNoPageThatASupersededRevisionWrites(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	// The offset of 120 s replaces a wait between the change and the write.
	cluster.Deploy(t, "site", writeAlternativePages(t), []string{"--env=SOURCE=maintenance", "--idle-timeout=5m"}, []string{"/usr/bin/python3", "-c", `
import http.server, os, shutil, time
shutil.copyfile(os.environ["SOURCE"] + "/page.txt", "/tmp/page.txt")
os.chdir("/tmp")
class Handler(http.server.SimpleHTTPRequestHandler):
    def send_head(self):
        if self.path.endswith("?write"):
            os.utime("page.txt", (0, time.time() + 120))
        return super().send_head()
http.server.test(Handler, protocol="HTTP/1.1", port=int(os.environ["PORT"]), bind="0.0.0.0")`})
	client := cluster.NewHTTPClient()
	client.Transport.(*http.Transport).DisableKeepAlives = false
	defer client.CloseIdleConnections()
	fetchHeader := func(path string) http.Header {
		response, err := client.Get(harness.FormatURL("site", path))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, "maintenance", string(body))
		return response.Header
	}
	fetchHeader("/page.txt")
	cluster.RunCommand(t, "update", "site", "--env=SOURCE=public")
	date := fetchHeader("/page.txt?write").Get("Last-Modified")
	require.Equal(t, "public", cluster.Get(t, "site", "/page.txt").Body)
	var violation error
	if revalidatePage(t, cluster, date) == http.StatusNotModified {
		violation = errors.New("the conditional request got 304")
	}
	knownbug.Expect(t, "a new revision confirms a page that its predecessor wrote for an existing connection", violation)
}

func TestDateCursorAdvancesAfterAChange(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), writeAlternativePages(t)
	// The feed has one message for each second, and returns the first one after If-Modified-Since.
	const source = `
import email.utils, http.server, os
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        cursor = email.utils.parsedate_to_datetime(self.headers.get("If-Modified-Since", "Wed, 01 Jan 2020 00:00:00 GMT"))
        self.send_response(200)
        self.send_header("Last-Modified", self.date_time_string(cursor.timestamp() + 1))
        self.end_headers()
http.server.test(Handler, port=int(os.environ["PORT"]), bind="0.0.0.0")`
	checkCursorAdvances := func() error {
		cursor := cluster.Get(t, "site", "/page.txt").Header.Get("Last-Modified")
		status, header := sendConditionalRequest(t, cluster, cursor)
		require.Equal(t, http.StatusOK, status)
		if header.Get("Last-Modified") == cursor {
			return fmt.Errorf("the message of %s was repeated", cursor)
		}
		return nil
	}
	cluster.Deploy(t, "site", directory, nil, []string{"/usr/bin/python3", "-c", source})
	cluster.RunCommand(t, "update", "site", "--env=NAME=value")
	cluster.RunCommand(t, "domain", "add", "site", "feed.test")
	require.NoError(t, checkCursorAdvances())
	cluster.Deploy(t, "site", directory, nil, []string{"/usr/bin/python3", "-u", "-c", source})
	knownbug.Expect(t, "hosts remove an If-Modified-Since with an ambiguous date although the app uses it as a cursor", checkCursorAdvances())
}
