package console

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

const markup = `<img/src=x/onerror=problems.push(1)>`

// startCanary deploys "shop" with a failing r2 on half of the traffic, and sends it requests until the test ends.
func startCanary(t *testing.T) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "shop", "--env=LOG_REQUESTS=1", "--env=BANNER="+markup, "--secret=PASSWORD=hunter2")
	cluster.DeployTestApp(t, "shop", "--no-traffic", "--env=RESPONSE_STATUS=500")
	cluster.RunCommand(t, "traffic", "shop", "r1=50", "r2=50")
	client := cluster.NewHTTPClient()
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for index := 0; t.Context().Err() == nil; index++ {
			_, _ = harness.Fetch(client, harness.FormatURL("shop", fmt.Sprintf("/status?id=order-%d", index)))
			time.Sleep(50 * time.Millisecond)
		}
	})
	return cluster
}

func createToken(t *testing.T, cluster *harness.Cluster, scope string) string {
	token, err := cluster.API.CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Scope: scope})
	require.NoError(t, err)
	return token.Secret
}

// waitForRefresh returns once the first match of selector has changed its text.
func (b browser) waitForRefresh(selector string) {
	b.t.Helper()
	getText := fmt.Sprintf("document.querySelector(%q).textContent", selector)
	evaluate[string](b, "window.earlierText = "+getText)
	b.waitUntil(getText + " !== earlierText")
}

func TestConsoleShowsLiveTrafficAndKeepsTheUsersPosition(t *testing.T) {
	t.Parallel()
	cluster, page := startCanary(t), startBrowser(t)
	page.signIn(cluster, "#/services/default/shop", createToken(t, cluster, "read"))
	page.waitUntil(`/r2\s*\d+\s*100%.*r1\s*\d+\s*0%/s.test(document.querySelector("[aria-label='Metrics by revision']")?.textContent)`)
	// The chart of requests has drawn the color of 5xx.
	page.waitUntil(`document.querySelector("canvas")?.getContext("2d").getImageData(0, 0, 2000, 500).data
		.some((red, index, data) => index % 4 == 0 && Math.abs(red - 0xe0) + Math.abs(data[index + 1] - 0x44) < 8)`)
	page.saveScreenshot("overview")

	page.tabTo("Revision")
	evaluate[bool](page, `scrollTo(0, 150), window.canvas = document.querySelector("canvas"), true`)
	page.waitForRefresh("[aria-label='Metrics by revision'] tbody")
	require.Equal(t, "Revision 150 true", evaluate[string](page, "`${document.activeElement.ariaLabel} ${scrollY} ${canvas.isConnected}`"))
	page.run(chromedp.KeyEvent("r"))
	page.waitForText("[aria-label='Metrics by revision'] tr:only-child", "r2")
	require.Equal(t, "#/services/default/shop?revision=r2", evaluate[string](page, "location.hash"))

	page.run(chromedp.Click(`//a[text()="Requests"]`))
	page.waitForText("td .warning", "500")
	page.tabTo("Filter by text")
	page.run(chromedp.KeyEvent("/status 2"))
	page.waitUntil(`document.querySelector("td") && !document.querySelector("td .warning, [aria-busy=true]")`)
	page.waitForRefresh("tbody")
	page.run(chromedp.KeyEvent("00"))
	page.waitUntil(`location.hash.endsWith("/requests?q=%2Fstatus+200") && document.activeElement.value === "/status 200"`)

	page.run(chromedp.Click(`//button[text()="Pause"]`))
	page.waitUntil(`location.hash.endsWith("&paused=1") && !document.querySelector("[aria-busy=true]")`)
	page.waitForText(".toolbar", "Paused")
	page.run(chromedp.Click(`//button[text()="Resume"]`))
	page.waitUntil(`!document.querySelector("[aria-busy=true]")`)
	page.waitForRefresh("tbody")

	// Users' text stays text.
	request, err := http.NewRequest(http.MethodGet, harness.FormatURL("shop", "/?id="+url.QueryEscape(markup)), nil)
	require.NoError(t, err)
	request.URL.Opaque = "/" + markup // Unlike Path, it is not escaped.
	response, err := cluster.NewHTTPClient().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for _, tab := range []string{"requests?q=onerror", "logs?q=onerror", "settings"} {
		evaluate[string](page, fmt.Sprintf(`location.hash = "#/services/default/shop/%s"`, tab))
		page.waitForText(".tabs [aria-current]", strings.ToUpper(tab[:1]))
		page.waitForText("td", markup)
		require.Zero(t, evaluate[int](page, "document.images.length"))
	}
	require.NotContains(t, evaluate[string](page, "document.body.textContent"), "hunter2")
	page.waitForText("button[aria-disabled=true]", "Deploy changes")

	for _, size := range []struct {
		name  string
		width int64
	}{{"desktop", 1200}, {"phone", 360}} {
		page.run(chromedp.EmulateViewport(size.width, 740))
		for _, tab := range []string{"Requests", "Logs", "Revisions", "Settings", "Overview"} {
			page.run(chromedp.Click(fmt.Sprintf(`//a[text()=%q]`, tab)))
			page.waitForText(".tabs [aria-current]", tab)
			page.waitUntil(`document.querySelector("td") && document.querySelectorAll("canvas").length === document.querySelectorAll("figure").length`)
			require.LessOrEqual(t, evaluate[int64](page, "document.documentElement.scrollWidth"), size.width, tab)
			page.saveScreenshot(size.name + "-" + strings.ToLower(tab))
		}
	}
	require.Empty(t, evaluate[[]string](page, "problems"))
}

func TestConsoleChangesAServiceByKeyboard(t *testing.T) {
	t.Parallel()
	cluster, page := startCanary(t), startBrowser(t)
	page.signIn(cluster, "", createToken(t, cluster, "deploy"))
	page.waitForText("td", "shop")
	pressEnterOn := func(name string) {
		page.tabTo(name)
		page.run(chromedp.KeyEvent("\r"))
	}
	typeInto := func(name, text string) { // Tab selects the field's text.
		page.tabTo(name)
		page.run(chromedp.KeyEvent(text))
	}
	requireTraffic := func(expected string) {
		var targets []string
		for _, target := range cluster.GetStatus(t, "shop").Service.Traffic {
			targets = append(targets, fmt.Sprintf("%s=%d", target.Revision, target.Percent))
		}
		require.ElementsMatch(t, strings.Fields(expected), targets)
	}
	pressEnterOn("shop")
	page.waitForText("h1", "shop")
	pressEnterOn("Revisions")
	page.waitForText("button", "Split traffic")
	typeInto("Traffic of r2 in percent", "10\r")
	page.waitForText("#notice.warning", "100")
	requireTraffic("r1=50 r2=50")

	// A refresh that adds a row keeps the focus and the typed number.
	cluster.RunCommand(t, "update", "shop", "--no-traffic")
	page.waitForText("td", "r3")
	require.Equal(t, "r2=10", evaluate[string](page, "`${document.activeElement.name}=${document.activeElement.value}`"))
	typeInto("Traffic of r1 in percent", "90\r")
	page.waitForText("#notice", "now serves")
	requireTraffic("r1=90 r2=10")

	evaluate[bool](page, "window.questions = [], window.confirm = (text) => questions.push(text) > 1, true")
	pressEnterOn("Serve only r1")
	requireTraffic("r1=90 r2=10")
	pressEnterOn("Serve only r1")
	page.waitForText("#notice", "shop now serves r1.")
	requireTraffic("r1=100")
	require.Equal(t, "Send all traffic of shop to r1?", evaluate[string](page, "questions[1]"))

	page.waitUntil(`document.querySelector("[name=r1]").value === "100"`)
	pressEnterOn("Settings")
	page.waitForText("button", "Deploy changes")
	typeInto("idleTimeout", "0.001\r")
	page.waitForText("#notice.warning", "idle_timeout 1ms")
	page.run(chromedp.KeyEvent("\b\b\b5"))
	typeInto("memoryBytes", "300\r")
	page.waitForText("#notice", "shop now serves r4.")
	revision := cluster.GetStatus(t, "shop").Revision
	require.Equal(t, 500*time.Millisecond, revision.Settings.IdleTimeout.AsDuration())
	require.EqualValues(t, 300<<20, revision.Settings.GetMemoryBytes())
	require.Equal(t, []string{"PASSWORD"}, revision.SecretNames)
	require.Empty(t, evaluate[[]string](page, "problems"))
}
