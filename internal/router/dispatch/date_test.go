package dispatch_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestDateOfAnAppIsReplacedOnlyJustAfterItsStart(t *testing.T) {
	t.Parallel()
	const snapshotDate = "Sat, 01 Jan 2000 00:00:00 GMT"
	client := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Date", snapshotDate) }).NewClient("http1")
	dates := client.Fetch(http.MethodGet, "app", nil).Header.Values("Date")
	require.Len(t, dates, 1)
	date, err := http.ParseTime(dates[0])
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), date, time.Minute)
	require.Eventually(t, func() bool {
		result := <-client.StartRequests("app", 1)
		return result.Err == nil && result.Header.Get("Date") == snapshotDate
	}, routertest.WaitTimeout, 200*time.Millisecond)
}
