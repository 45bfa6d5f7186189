package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneCorruptReadIsNoLoss(t *testing.T) {
	var corruptReadCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		switch query := r.URL.Query(); {
		case query.Has("location"):
			fmt.Fprint(w, "<LocationConstraint/>")
		case query.Has("prefix"):
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%sid</Key></Contents></ListBucketResult>", query.Get("prefix"))
		case corruptReadCount.Add(-1) >= 0:
			fmt.Fprint(w, "corrupt")
		default:
			fmt.Fprint(w, "intact")
		}
	}))
	defer server.Close()
	bucket, err := Open(Options{URL: server.URL + "/artifacts", Credentials: CredentialsNone}, "cluster")
	require.NoError(t, err)
	verify := func(data []byte) error {
		if string(data) != "intact" {
			return errors.New("wrong digest")
		}
		return nil
	}

	corruptReadCount.Store(1)
	data, err := bucket.Get(t.Context(), "project", "digest", verify)
	require.NoError(t, err)
	require.Equal(t, "intact", string(data))

	corruptReadCount.Store(100)
	_, err = bucket.Get(t.Context(), "project", "digest", verify)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
