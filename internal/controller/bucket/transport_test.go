package bucket

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResponseThatStallsInItsBodyTimesOut(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("location") {
			fmt.Fprint(w, "<LocationConstraint/>")
			return
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "1000")
		fmt.Fprint(w, "<ListBucketResult>")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	bucket, err := openWithTimeout(Options{URL: server.URL + "/artifacts", Credentials: CredentialsNone}, "cluster", 500*time.Millisecond)
	require.NoError(t, err)

	_, err = bucket.readObject(ctx, "key")
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = bucket.listObjects(ctx, "directory")
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
