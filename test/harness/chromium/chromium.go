// Package chromium starts a headless browser for a test.
package chromium

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// Start returns the context of a tab in a browser that stops when the test ends.
// Unless options say otherwise, it can reach only 127.0.0.1.
func Start(t *testing.T, options ...chromedp.ExecAllocatorOption) context.Context {
	// A killed Chromium leaves a Unix socket in TMPDIR, whose path can exceed the limit under t.TempDir.
	temporaryDirectory, err := os.MkdirTemp("", "cirrus-browser-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(temporaryDirectory) })
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 3*harness.WaitTimeout)
	t.Cleanup(cancelTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true),
		chromedp.Env("TMPDIR=" + temporaryDirectory), chromedp.WindowSize(1200, 800), chromedp.WSURLReadTimeout(harness.WaitTimeout),
	}, options)...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return ctx
}
