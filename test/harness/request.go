package harness

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// FormatURL returns the URL of path at service, for a client from NewHTTPClient.
func FormatURL(service, path string) string {
	return "http://" + service + ".localhost" + path
}

// NewHTTPClient returns a client that connects to the named routers in turn, or
// to all routers if none is named. It opens a connection for each request, so
// it never repeats one by itself.
func (c *Cluster) NewHTTPClient(routerNames ...string) *http.Client {
	routers := c.ListNodes(pki.RoleRouter)
	if len(routerNames) > 0 {
		routers = nil
		for _, name := range routerNames {
			routers = append(routers, c.GetNode(name))
		}
	}
	var dialCount atomic.Int64
	return &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, network, routers[int(dialCount.Add(1))%len(routers)].Address)
		},
	}}
}

// Response is a complete HTTP response.
type Response struct {
	Status int
	Header http.Header
	Body   string
	// ClosesConnection is true if the response had "Connection: close".
	ClosesConnection bool
}

// Fetch sends a GET and reads the whole response.
func Fetch(client *http.Client, url string) (Response, error) {
	return readResponse(client.Get(url))
}

func readResponse(response *http.Response, err error) (Response, error) {
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return Response{Status: response.StatusCode, Header: response.Header, Body: string(body), ClosesConnection: response.Close}, err
}

// Get sends a GET to service on a new connection and requires a complete response of any status.
func (c *Cluster) Get(t testing.TB, service, path string) Response {
	t.Helper()
	response, err := Fetch(c.NewHTTPClient(), FormatURL(service, path))
	require.NoError(t, err)
	return response
}

// AppInfo is the test app's answer to /info.
type AppInfo struct {
	BootID          string      `json:"boot_id"`
	Version         string      `json:"version"`
	IsHeapIntact    bool        `json:"is_heap_intact"`
	RequestCount    int         `json:"request_count"`
	PeakActiveCount int         `json:"peak_active_count"`
	Random          string      `json:"random"`
	Time            time.Time   `json:"time"`
	Host            string      `json:"host"`
	RequestHeader   http.Header `json:"headers"`
	Environment     []string    `json:"environment"`
	ResponseHeader  http.Header `json:"-"`
}

// GetAppInfo requests /info from a service that runs the test app.
func (c *Cluster) GetAppInfo(t testing.TB, service string) AppInfo {
	t.Helper()
	response := c.Get(t, service, "/info")
	require.Equal(t, http.StatusOK, response.Status, response.Body)
	info := AppInfo{ResponseHeader: response.Header}
	require.NoError(t, json.Unmarshal([]byte(response.Body), &info))
	return info
}

// ReadMetric returns the sum over all labels of a gauge or counter of node.
func ReadMetric(t testing.TB, node clusterfile.Node, name string) (sum float64) {
	t.Helper()
	response, err := http.Get("http://" + node.AdminAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	require.NotNil(t, families[name], "%s has no metric %s", node.Name, name)
	for _, metric := range families[name].GetMetric() {
		sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
	}
	return sum
}
