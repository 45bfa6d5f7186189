package ingress_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestTrailersOfAnHTTP2RequestWithALengthReachTheApp(t *testing.T) {
	t.Parallel()
	client := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(w, "%s %s", body, r.Trailer.Get("Checksum"))
	}).NewClient("h2c")
	request := client.NewRequest(http.MethodPut, "app", strings.NewReader("body"))
	request.Trailer = http.Header{"Checksum": {"1"}}
	require.EqualValues(t, 4, request.ContentLength)
	require.Equal(t, "body 1", routertest.ReadResult(client.Do(request)).Text)
}
