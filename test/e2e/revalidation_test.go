package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// entityTagServerCommand runs a file server that treats a quoted date in If-None-Match like
// If-Modified-Since. It confirms an outdated copy unless the host removes both fields.
var entityTagServerCommand = []string{"sh", "-c", `exec /usr/bin/python3 -c '
import http.server, os
class Handler(http.server.SimpleHTTPRequestHandler):
    def send_head(self):
        if tag := self.headers["If-None-Match"]:
            del self.headers["If-None-Match"], self.headers["If-Modified-Since"]
            self.headers["If-Modified-Since"] = tag[1:-1]
        return super().send_head()
http.server.test(Handler, port=int(os.environ["PORT"]), bind="0.0.0.0")'`}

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
	cluster.Deploy(t, "site", directory, nil, entityTagServerCommand)
	return cluster.Get(t, "site", "/page.txt").Header.Get("Last-Modified")
}

// revalidatePage sends both validators, as a browser does.
func revalidatePage(t *testing.T, cluster *harness.Cluster, lastModified string) (status int) {
	t.Helper()
	return fetchPageStatus(t, cluster, http.Header{"If-Modified-Since": {lastModified}, "If-None-Match": {strconv.Quote(lastModified)}})
}

func revalidatePageByDate(t *testing.T, cluster *harness.Cluster, lastModified string) (status int) {
	t.Helper()
	return fetchPageStatus(t, cluster, http.Header{"If-Modified-Since": {lastModified}})
}

func fetchPageStatus(t *testing.T, cluster *harness.Cluster, header http.Header) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("site", "/page.txt"), nil)
	require.NoError(t, err)
	request.Header = header
	response, err := cluster.NewHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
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
	cluster.Deploy(t, "site", directory, flags, []string{"sh", "-c", setupCommand + " && " + entityTagServerCommand[2]})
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
	cluster.Deploy(t, "site", directory, nil, entityTagServerCommand)
	writeDatedPage(t, directory, "1", 0)
	cluster.Deploy(t, "site", directory, nil, entityTagServerCommand)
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
	require.Equal(t, http.StatusOK, revalidatePageByDate(t, cluster, date))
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
	require.Equal(t, http.StatusOK, revalidatePageByDate(t, cluster, date))
}

func TestChangeKeepsValidationByEntityTagAndByLaterDate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	date := deployDatedPage(t, cluster, "1", 0)
	cluster.RunCommand(t, "update", "site", "--env=NAME=value")
	cluster.RunCommand(t, "traffic", "site", "r2=100")
	require.Equal(t, http.StatusOK, revalidatePageByDate(t, cluster, date))
	require.Equal(t, http.StatusNotModified, revalidatePage(t, cluster, date))
	require.Equal(t, http.StatusNotModified, revalidatePageByDate(t, cluster, time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)))
}

func TestDomainWithAnUnknownHistoryConfirmsNoEarlierDate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	date := deployDatedPage(t, cluster, "1", 0)
	require.Equal(t, http.StatusNotModified, revalidatePageByDate(t, cluster, date))
	cluster.RunCommand(t, "domain", "add", "site", "shop.test")
	require.Equal(t, http.StatusOK, revalidatePageByDate(t, cluster, date))
}

func TestCachedPageWithAnEqualSizeAndTimeIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	writeDatedPage(t, filepath.Join(directory, "a"), "a", 0)
	writeDatedPage(t, filepath.Join(directory, "b"), "b", 0)
	date := deployWithSetup(t, cluster, directory, "cd $SOURCE", "--env=SOURCE=a")
	cluster.RunCommand(t, "update", "site", "--env=SOURCE=b")
	require.Equal(t, "b", cluster.Get(t, "site", "/page.txt").Body)
	var violation error
	if revalidatePage(t, cluster, date) == http.StatusNotModified {
		violation = errors.New("the conditional request got 304")
	}
	knownbug.Expect(t, "a variable selects another file, for which the server derives the same ETag", violation)
}
