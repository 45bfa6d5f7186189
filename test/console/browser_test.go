package console

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/chromium"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	b := browser{t, chromium.Start(t)}
	t.Cleanup(func() {
		if t.Failed() {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("`${location.hash} ${window.problems}\n${document.body.innerText}`"))
			t.Log(text)
		}
	})
	return b
}

func (b browser) run(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func evaluate[Result any](b browser, expression string) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](expression))
	require.NoError(b.t, err, expression)
	return result
}

func (b browser) waitUntil(expression string) {
	b.t.Helper()
	harness.WaitUntil(b.t, expression, func() bool { return evaluate[bool](b, "!!("+expression+")") })
}

func (b browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("[...document.querySelectorAll(%q)].some(element => element.textContent.includes(%q))", selector, text))
}

// signIn opens the page at fragment. From then on, the page's variable "problems" collects its errors.
func (b browser) signIn(cluster *harness.Cluster, fragment, token string) {
	b.t.Helper()
	b.run(chromedp.Navigate(cluster.ReadClusterFile().APIURL + fragment))
	evaluate[bool](b, `window.problems = [];
		for (const type of ["error", "unhandledrejection", "securitypolicyviolation"]) {
			addEventListener(type, (event) => problems.push(String(event.message ?? event.reason ?? event.violatedDirective)));
		}
		true`)
	b.run(chromedp.SendKeys("input[type=password]", token+"\r"))
}

// tabTo presses Tab until the focused element has the given text or label.
func (b browser) tabTo(name string) {
	b.t.Helper()
	for range 60 {
		if evaluate[string](b, "document.activeElement.ariaLabel || document.activeElement.name || document.activeElement.textContent") == name {
			return
		}
		b.run(chromedp.KeyEvent("\t"))
	}
	b.t.Fatalf("Tab does not reach %q", name)
}

func (b browser) saveScreenshot(name string) {
	if directory := os.Getenv("CIRRUS_SCREENSHOT_DIRECTORY"); directory != "" {
		capture := chromedp.FullScreenshot(100)
		if evaluate[int](b, `document.querySelectorAll("tr").length`) > 30 {
			capture = chromedp.CaptureScreenshot()
		}
		image, err := chromedp.Run(b.ctx, capture)
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644))
	}
}
