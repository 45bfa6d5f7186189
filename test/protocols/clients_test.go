package protocols

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/test/harness"
)

// clientSuite is one cluster that the tests of TestRealClients share.
type clientSuite struct {
	*harness.Cluster
	router clusterfile.Node
	// certificates holds a different certificate file for each service, so that verification depends on SNI.
	certificates map[string]string
	accessLog    string
	// The addresses of startUnevenNetwork in front of router.
	unevenAddress, unevenTLSAddress string
}

func TestRealClients(t *testing.T) {
	t.Parallel()
	s := &clientSuite{certificates: map[string]string{}, accessLog: writeFile(t, "")}
	flags := []string{"--access-log=" + s.accessLog, "--proxy-protocol", "--trusted-proxies=127.0.0.2"}
	for _, service := range []string{"app", "grpc", "ws"} {
		certificateFile, keyFile := createCertificate(t, "DNS:"+service+".localhost")
		s.certificates[service], flags = certificateFile, append(flags, "--tls-certificate="+certificateFile, "--tls-key="+keyFile)
	}
	s.Cluster = startCluster(t, flags...)
	s.router = s.GetNode("router-0")
	s.unevenAddress, s.unevenTLSAddress = startUnevenNetwork(t, s.router.Address), startUnevenNetwork(t, s.router.TLSAddress)
	t.Run("curl", s.testCurl)
	t.Run("multi-gigabyte bodies", s.testHugeBodies)
	t.Run("h2load", s.testH2load)
	t.Run("grpcurl", s.testGrpcurl)
	t.Run("ws", s.testWebSocket)
	t.Run("haproxy", s.testProxyProtocol)
	t.Run("haproxy with TLS", s.testProxyProtocolSSLExtension)
	t.Run("trace context", s.testTraceContext)
}

func (s *clientSuite) getAddress(scheme string) string {
	if scheme == "https" || scheme == "wss" {
		return s.unevenTLSAddress
	}
	return s.unevenAddress
}

func (s *clientSuite) testCurl(t *testing.T) {
	var upload strings.Builder
	_, _ = payload.NewBody("", 20<<20).WriteTo(&upload)
	uploadFile := writeFile(t, upload.String())
	for _, test := range []struct{ flag, scheme, version string }{
		{"--http1.0", "http", "1.0"}, {"--http1.0", "https", "1.0"}, {"--http1.1", "http", "1.1"}, {"--http1.1", "https", "1.1"},
		{"--http2", "http", "1.1"}, {"--http2-prior-knowledge", "http", "2"}, {"--http2", "https", "2"},
	} {
		t.Run(test.scheme+test.flag, func(t *testing.T) {
			fetchURL := func(url string, arguments ...string) string {
				arguments = append(arguments, "-i", test.flag, "--cacert", s.certificates["app"], test.scheme+"://"+url)
				return strings.ToLower(runCurl(t, s.getAddress(test.scheme), arguments...))
			}
			output := fetchURL("APP.localhost:8/", "-H", "X-Forwarded-For: 192.0.2.1")
			require.Contains(t, output, "seen-via: "+test.version+" cirrus\r\n")
			require.Contains(t, output, "seen-x-forwarded-for: 127.0.0.1\r\n")
			require.Contains(t, output, `seen-forwarded: for=127.0.0.1;host="app.localhost:8";proto=`+test.scheme+"\r\n")
			require.Contains(t, output, "cirrus-revision: r1\r\n")
			require.Regexp(t, `(?s)content-length: 100\r\n.*\r\n$`, fetchURL("app.localhost/?download=100", "--head"))

			output = fetchURL(fmt.Sprint("app.localhost/a?upload=", upload.Len()), "--fail", "-T", uploadFile, "-H", "Expect: 100-continue")
			require.Equal(t, test.version != "1.0", regexp.MustCompile(`^http/[12.]+ 100`).MatchString(output), output)
			if test.version == "1.1" {
				fetchURL(fmt.Sprint("app.localhost/a?upload=", upload.Len()), "--fail", "-T", uploadFile, "-H", "Expect:", "-H", "Transfer-Encoding: chunked")
			}
			require.Contains(t, fetchURL("app.localhost/a", "-T", uploadFile, "-H", "Expect:", "-H", "Host: missing.localhost"), "cirrus-error: service_not_found")
		})
	}
}

func readPeakMemory(t *testing.T, node clusterfile.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes << 10
}

func (s *clientSuite) testHugeBodies(t *testing.T) {
	const size = 2<<30 + 1
	initialMemory := readPeakMemory(t, s.router) + readPeakMemory(t, s.GetNode("host-0"))
	for _, flag := range []string{"--http1.1", "--http2-prior-knowledge"} {
		curl := newCurl(t, s.router.Address, flag, "--fail", "-T", "-", fmt.Sprintf("http://app.localhost/a?upload=%d&download=%d", size, size))
		curl.Stdin, curl.Stderr = payload.NewBody("", size), t.Output()
		download, err := curl.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, curl.Start())
		require.NoError(t, payload.Verify(download, "", size))
		require.NoError(t, curl.Wait())
	}
	growth := readPeakMemory(t, s.router) + readPeakMemory(t, s.GetNode("host-0")) - initialMemory
	t.Logf("peak memory of router and host grew by %d KiB", growth>>10)
	require.Less(t, growth, 128<<20)
}

func (s *clientSuite) testH2load(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		output := runProgram(t, "h2load", "-n", "10000", "-c", "8", "-m", "32", "--connect-to", s.getAddress(scheme), scheme+"://app.localhost/?download=1000")
		require.Contains(t, output, "status codes: 10000 2xx")
		require.Contains(t, output, "(10000000) data")
	}
}

func (s *clientSuite) testGrpcurl(t *testing.T) {
	s.Deploy(t, "grpc", buildApp(t), []string{"--protocol", "h2c"}, []string{"./app", "grpc"})
	for scheme, flag := range map[string]string{"http": "-plaintext", "https": "-cacert=" + s.certificates["grpc"]} {
		newCall := func(method string, arguments ...string) *exec.Cmd {
			arguments = append(arguments, flag, "-authority", "grpc.localhost", s.getAddress(scheme), "grpc.testing.TestService/"+method)
			return exec.CommandContext(t.Context(), "grpcurl", arguments...)
		}
		output, err := newCall("UnaryCall").CombinedOutput()
		require.Contains(t, string(output), "Code: FailedPrecondition\n  Message: error from the app", err)
		output, err = newCall("FullDuplexCall", "-v", "-d", "{}").CombinedOutput()
		require.NoError(t, err)
		require.Contains(t, string(output), "Response trailers received:\napp-trailer: present")
		exchangeMessages(t, newCall("FullDuplexCall", "-d", "@"))
	}
	s.WaitForLeaseCount(t, "grpc", 0)
}

// exchangeMessages sends each message only after the reply to the previous one.
func exchangeMessages(t *testing.T, call *exec.Cmd) {
	requests, err := call.StdinPipe()
	require.NoError(t, err)
	replies, err := call.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, call.Start())
	decoder := json.NewDecoder(replies)
	for _, body := range []string{"AAAA", "BBBB", "CCCC"} {
		message := fmt.Sprintf(`{"payload": {"body": %q}}`, body)
		fmt.Fprintln(requests, message)
		var reply json.RawMessage
		require.NoError(t, decoder.Decode(&reply))
		require.JSONEq(t, message, string(reply))
	}
	requests.Close()
	require.NoError(t, call.Wait())
}

func (s *clientSuite) testWebSocket(t *testing.T) {
	s.Deploy(t, "ws", harness.GetRepositoryPath("test/protocols/testdata"), nil, []string{"/usr/bin/node", "websocket.js"})
	for _, scheme := range []string{"ws", "wss"} {
		output := runProgram(t, "env", "NODE_EXTRA_CA_CERTS="+s.certificates["ws"],
			"/usr/bin/node", "testdata/websocket.js", scheme+"://"+s.getAddress(scheme), "ws.localhost")
		require.Equal(t, "chat permessage-deflate 4001\n", output)
	}
	s.WaitForLeaseCount(t, "ws", 0)
}

func (s *clientSuite) testProxyProtocol(t *testing.T) {
	// Not the uneven network, whose source address the router does not trust.
	routerAddresses := map[string]string{"http": s.router.Address, "https": s.router.TLSAddress}
	for scheme, option := range map[string]string{"http": "send-proxy", "https": "send-proxy-v2"} {
		address := findFreeAddress(t)
		startServer(t, exec.Command("/usr/sbin/haproxy", "-q", "-n", "10", "-f", writeFile(t,
			fmt.Sprintf("listen balancer\n bind %s\n server router %s source 127.0.0.2 %s\n", address, routerAddresses[scheme], option))), address)
		for _, flag := range []string{"--http1.1", "--http2-prior-knowledge"} {
			output := runCurl(t, address, "-i", flag, "--interface", "127.0.0.9", "--cacert", s.certificates["app"], scheme+"://app.localhost/")
			require.Contains(t, strings.ToLower(output), "seen-x-forwarded-for: 127.0.0.9\r\n")
		}
	}
}

func (s *clientSuite) testTraceContext(t *testing.T) {
	const traceID = "0af7651916cd43dd8448eb211c80319c"
	const traceparent = "Traceparent: 00-" + traceID + "-b7ad6b7169203331-01"
	output := runCurl(t, s.router.Address, "-i", "-H", traceparent, "-H", "tracestate: a=b", "http://app.localhost/traced?download=3")
	require.Contains(t, output, "Seen-"+traceparent+"\r\nSeen-Tracestate: a=b\r\n")
	var entry map[string]any
	harness.WaitUntil(t, "the access log has the trace ID", func() bool {
		log, _ := os.ReadFile(s.accessLog)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, traceID) {
				return json.Unmarshal([]byte(line), &entry) == nil
			}
		}
		return false
	})
	require.Subset(t, entry, map[string]any{"service": "app", "revision": "r1", "path": "/traced", "status": 200.0, "response_bytes": 3.0, "outcome": "complete"})
	require.Contains(t, output, fmt.Sprintf("\nCirrus-Request-Id: %s\r\n", entry["request_id"]))
}
