package protocols

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

const plainNginxConfig = `
daemon off; master_process off; pid %[1]s/pid; events {}
http {
	access_log off; client_body_temp_path %[1]s/body; proxy_temp_path %[1]s/proxy;
	fastcgi_temp_path %[1]s/fastcgi; uwsgi_temp_path %[1]s/uwsgi; scgi_temp_path %[1]s/scgi;
	server { listen %[2]s; location / { proxy_pass http://%[3]s; } }
}`

// fileServerSource is Python's static file server, which also reports the conditional fields that it has received.
const fileServerSource = `
import http.server, os
class Handler(http.server.SimpleHTTPRequestHandler):
    def end_headers(self) -> None:
        fields = [f"{name}={value}" for name, value in self.headers.items() if name.startswith(("If-", "Range"))]
        self.send_header("Seen-Fields", ";".join(fields))
        super().end_headers()
http.server.test(Handler, port=int(os.environ["PORT"]), bind="127.0.0.1")`

var fileServerCommand = []string{"/usr/bin/python3", "-c", fileServerSource}

// site is a directory with one page, and the address of an nginx in front of a server for that directory.
type site struct{ directory, nginxAddress string }

func startSite(t *testing.T, content string, modificationTime time.Time) site {
	result, serverAddress := site{directory: t.TempDir(), nginxAddress: findFreeAddress(t)}, findFreeAddress(t)
	path := filepath.Join(result.directory, "page.txt")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, modificationTime))
	_, port, err := net.SplitHostPort(serverAddress)
	require.NoError(t, err)
	server := exec.Command(fileServerCommand[0], fileServerCommand[1:]...)
	server.Dir, server.Env = result.directory, []string{"PORT=" + port}
	startServer(t, server, serverAddress)
	config := writeFile(t, fmt.Sprintf(plainNginxConfig, t.TempDir(), result.nginxAddress, serverAddress))
	startServer(t, exec.Command("/usr/sbin/nginx", "-e", "stderr", "-c", config), result.nginxAddress)
	return result
}

func TestConditionalRequestsMatchThoseBehindNginx(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	oldTime, newTime, futureTime := time.Unix(1_700_000_000, 0), time.Unix(1_700_000_010, 0), time.Now().Add(time.Hour)
	oldSite, newSite, constantSite := startSite(t, "old", oldTime), startSite(t, "new", newTime), startSite(t, "constant", oldTime)
	fetchResults := func(address string) (results string) {
		for _, date := range []time.Time{oldTime, newTime, futureTime} {
			text := date.UTC().Format("Mon, 02 Jan 2006 15:04:05 GMT")
			for _, fields := range [][]string{
				{"-H", "If-Modified-Since: " + text},
				{"-H", "If-Modified-Since: " + text, "-H", `If-None-Match: "tag"`},
				{"-H", "If-Range: " + text, "-H", "Range: bytes=1-"},
			} {
				const format = " %{http_code} %header{seen-fields}\n"
				results += runCurl(t, address, append(fields, "-w", format, "http://site.localhost/page.txt")...)
			}
		}
		return results
	}
	requireSameResults := func(change string, expected site) {
		expectedResults := fetchResults(expected.nginxAddress)
		require.Contains(t, expectedResults, " 304 If-Modified-Since=")
		require.Equal(t, expectedResults, fetchResults(cluster.GetNode("router-0").Address), "after %s", change)
	}

	cluster.Deploy(t, "site", oldSite.directory, nil, fileServerCommand)
	cluster.Deploy(t, "site", newSite.directory, nil, fileServerCommand)
	requireSameResults("a deploy of a newer file", newSite)
	cluster.RunCommand(t, "rollback", "site", "r1")
	requireSameResults("a rollback", oldSite)
	cluster.Deploy(t, "site", constantSite.directory, nil, fileServerCommand)
	requireSameResults("a deploy with a constant file time", constantSite)
	cluster.Deploy(t, "site", constantSite.directory, nil, append(fileServerCommand, "--argument"))
	requireSameResults("a change of the command", constantSite)
	cluster.RunCommand(t, "traffic", "site", "r3=50", "r4=50")
	requireSameResults("a split", constantSite)
	cluster.RunCommand(t, "delete", "site")
	cluster.Deploy(t, "site", oldSite.directory, nil, fileServerCommand)
	requireSameResults("a delete", oldSite)
	cluster.Deploy(t, "other", newSite.directory, nil, fileServerCommand)
	cluster.RunCommand(t, "domain", "add", "other", "shop.test")
	cluster.RunCommand(t, "domain", "add", "site", "shop.test")
	requireSameResults("a domain move", oldSite)
}
