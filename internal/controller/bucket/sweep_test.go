package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSweepContinuesAfterARefusedDeletion(t *testing.T) {
	deletedIDs := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch id := path.Base(r.URL.Path); {
		case r.Method == http.MethodGet:
			fmt.Fprint(w, "<ListBucketResult>")
			for _, id := range []string{"locked", "live", "dead"} {
				fmt.Fprintf(w, "<Contents><Key>%sproject/digest/%s</Key></Contents>", r.URL.Query().Get("prefix"), id)
			}
			fmt.Fprint(w, "</ListBucketResult>")
		case id == "locked":
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		default:
			deletedIDs <- id
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer server.Close()
	bucket, err := Open(Options{URL: server.URL + "/artifacts", Region: "region", Credentials: CredentialsNone}, "cluster")
	require.NoError(t, err)
	err = bucket.Sweep(t.Context(), func() (map[string]bool, error) { return map[string]bool{"live": true}, nil })
	require.ErrorContains(t, err, "digest/locked")
	require.Len(t, deletedIDs, 1)
	require.Equal(t, "dead", <-deletedIDs)
}
