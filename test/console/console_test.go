// Package console tests the web console in Chromium. With CIRRUS_SCREENSHOT_DIRECTORY set, it saves a picture of each page.
package console

import (
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestConsoleFollowsTheCluster(t *testing.T) {
	t.Parallel()
	const markup = "<b>argument</b>"
	cluster := harness.StartCluster(t, harness.Options{})
	digest, err := cluster.API.UploadDirectory(t.Context(), "", harness.BuildTestApp(t), nil)
	require.NoError(t, err)
	deployer := &load.Deployer{API: cluster.API, ArtifactDigest: digest}
	require.NoError(t, deployer.DeployAll(t.Context(), []workload.Group{{Name: "site", Count: 59, Images: 1}}))
	cluster.Deploy(t, "chat", harness.BuildTestApp(t), []string{"--idle-timeout", "10ms", harness.CloneFlag}, []string{"./testapp", markup})
	for range 12 {
		cluster.GetAppInfo(t, "chat")
		cluster.WaitUntilAsleep(t, "chat")
	}

	page, file := startBrowser(t), cluster.ReadClusterFile()
	page.run(chromedp.Navigate(file.APIURL), chromedp.SendKeys("input[type=password]", "incorrect\r"))
	page.waitForText("#error", "token")
	page.saveScreenshot("sign-in")
	page.run(chromedp.SendKeys("input[type=password]", file.Token+"\r"))
	page.waitForText(".toolbar", "1–50 of 60")
	page.run(chromedp.Click(`//button[text()="Next"]`))
	page.waitForText(".toolbar", "51–60 of 60")
	page.saveScreenshot("services")
	page.run(chromedp.SendKeys("input[type=search]", "HAT"))
	page.waitForText(".toolbar", "1–1 of 1")

	page.run(chromedp.Click(`//a[text()="chat"]`))
	page.waitForText(".figures", "asleep")
	stream, err := harness.OpenEventStream(cluster.NewHTTPClient("router-1"), "chat", "stream", 2, time.Hour)
	require.NoError(t, err)
	page.waitForText(".figures", "awake")
	page.waitForText("td", "router-1")
	page.waitForText("figcaption", "Last 13")
	page.saveScreenshot("service")
	stream.Close()
	page.waitForText(".figures", "asleep")
	page.run(chromedp.Click(`//a[text()="Revisions"]`))
	page.waitForText("td", markup)

	evaluate[bool](page, "history.go(-2), true")
	page.waitForText(".toolbar", "1–1 of 1")
	require.Equal(t, "#/?q=HAT", evaluate[string](page, "location.hash"))
	page.run(chromedp.Reload())
	page.waitForText(".toolbar", "1–1 of 1")

	page.run(chromedp.Click(`//a[text()="Usage"]`))
	page.waitForText("h1", "Usage")
	page.waitForText(".figures", "Wakes13")
	page.run(chromedp.Click(`//a[text()="Nodes"]`))
	page.waitForText(".figures", "Active hosts3 of 3")
	page.saveScreenshot("nodes")
	page.run(chromedp.SendKeys("input[type=search]", "HOST-2"))
	page.waitForText("tbody tr:only-child", "host-2")
	page.run(chromedp.Click(`//a[text()="Events"]`))
	page.waitForText("td", "default/chat")
	page.saveScreenshot("events")
	page.run(chromedp.SendKeys("input[type=search]", "host-2"))
	page.waitForText("tbody tr:first-child", "joined")
	page.run(chromedp.Click(`//button[text()="Sign out"]`), chromedp.Reload())
	page.waitForText("h1", "Sign in")
}

func TestConsoleShowsNoStateThatItCannotConfirm(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "chat", "--idle-timeout", "10ms")
	page, file := startBrowser(t), cluster.ReadClusterFile()
	page.run(chromedp.Navigate(file.APIURL+"#/services/default/chat"), chromedp.SendKeys("input[type=password]", file.Token+"\r"))
	requireNoText := func(text string) {
		require.NotContains(t, evaluate[string](page, `document.querySelector("main").textContent`), text)
	}
	for _, step := range []struct {
		role                   pki.Role
		selector, expectedText string
	}{{pki.RoleHost, "main", "these hosts did not answer"}, {pki.RoleController, "#error", "The API did not answer"}} {
		page.waitForText("main", "uses no memory")
		name := cluster.ListNodes(step.role)[0].Name
		cluster.SignalNode(name, syscall.SIGSTOP)
		page.waitForText(step.selector, step.expectedText)
		requireNoText("uses no memory")
		requireNoText("asleep")
		if step.role == pki.RoleController {
			page.waitForText("#error", "Stale: last updated at")
			page.waitForText(".stale", "No instances at the last update")
			page.saveScreenshot("stale")
		}
		cluster.SignalNode(name, syscall.SIGCONT)
	}
	page.waitForText("main", "uses no memory")
	require.NoError(t, cluster.API.Retry(t.Context(), func() error {
		_, err := cluster.API.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "chat", IdempotencyKey: "delete"})
		return err
	}))
	page.waitForText("#error", "not found")
	requireNoText("asleep")
}
