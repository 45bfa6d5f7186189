package publicapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// stalledWriter is the response of a client that reads nothing until resume is closed.
type stalledWriter struct {
	http.ResponseWriter
	resume chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	<-w.resume
	return len(data), nil
}

func TestOpenScrapesAreLimitedForEachProject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, resume := &Server{}, make(chan struct{})
		newRequest := func() *http.Request {
			return httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/metrics", nil)
		}
		scrapeProject := func(project string) (status int) {
			response := httptest.NewRecorder()
			server.writeScrape(response, newRequest(), project, nil)
			return response.Code
		}
		for range maxProjectScrapeCount {
			go server.writeScrape(stalledWriter{httptest.NewRecorder(), resume}, newRequest(), "acme", nil)
		}
		synctest.Wait()
		require.Equal(t, http.StatusTooManyRequests, scrapeProject("acme"))
		require.Equal(t, http.StatusOK, scrapeProject("other"))
		close(resume)
		synctest.Wait()
		require.Equal(t, http.StatusOK, scrapeProject("acme"))
	})
}
