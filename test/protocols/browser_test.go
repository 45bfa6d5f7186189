package protocols

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/chromium"
)

func TestFirstPageLoadAfterADeployUsesOneRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	router := cluster.GetNode("router-0")
	// Chromium sends Sec-Fetch-* fields only to HTTPS and localhost.
	for service, site := range map[string]struct{ origin, address, protocol string }{
		"local":    {"http://local.localhost", router.Address, "http/1.1"},
		"insecure": {"http://insecure.test", router.Address, "http/1.1"},
		"secure":   {"https://secure.localhost", router.TLSAddress, "h2"},
	} {
		t.Run(service, func(t *testing.T) {
			_, port, _ := net.SplitHostPort(site.address)
			tab := chromium.Start(t, chromedp.IgnoreCertErrors,
				chromedp.Flag("host-resolver-rules", "MAP *.localhost 127.0.0.1, MAP insecure.test 127.0.0.1, MAP * ~NOTFOUND"))
			deploy := func(version string) {
				cluster.Deploy(t, service, buildApp(t), []string{"--env", "VERSION=" + version}, []string{"./app", "page"})
			}
			// Each of the page's 8 scripts appends "+" to the title.
			requirePage := func(expectedTitle string) {
				t.Helper()
				var state string
				harness.WaitUntil(t, "the page has loaded", func() bool {
					state, _ = chromedp.Run(tab, chromedp.Evaluate[string](
						`document.readyState === "complete" && !window.isStale ? document.title + " " + performance.getEntriesByType("navigation")[0].nextHopProtocol : ""`))
					return state != ""
				})
				require.Equal(t, fmt.Sprint(expectedTitle, strings.Repeat("+", 8), " ", site.protocol), state)
			}
			loadPage := func(expectedVersion string) {
				t.Helper()
				require.NoError(t, chromedp.Do(tab, chromedp.Navigate(site.origin+":"+port+"/")))
				requirePage(expectedVersion + " GET 0")
			}
			deploy("v1")
			cluster.RunCommand(t, "domain", "add", service, service+".test")
			waitForStatus(t, "200", router.Address, "http://"+service+".test/")
			loadPage("v1")
			deploy("v2")
			loadPage("v2")
			cluster.RunCommand(t, "rollback", service, "r1")
			loadPage("v1")
			deploy("v3")
			_, err := chromedp.Run(tab, chromedp.Evaluate[bool](`document.forms[0].submit(), window.isStale = true`))
			require.NoError(t, err)
			requirePage("v3 POST 5")
		})
	}
}
