package ingress_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestTLSVersionsWithAndWithoutResumption(t *testing.T) {
	f := routertest.Start(t, routertest.EchoBody)
	body := strings.Repeat("0123456", 50_000)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, protocol := range []string{"http1-tls", "h2"} {
			cache := tls.NewLRUClientSessionCache(1)
			for index, sessionCache := range []tls.ClientSessionCache{nil, cache, cache} {
				client := f.NewClient(protocol)
				config := client.Transport.(*http.Transport).TLSClientConfig
				config.MaxVersion, config.ClientSessionCache = version, sessionCache
				response := client.Fetch(http.MethodPost, "app", strings.NewReader(body))
				require.Equal(t, body, response.Text)
				require.Equal(t, version, response.TLS.Version)
				require.Equal(t, index == 2, response.TLS.DidResume)
			}
		}
	}
}

// Go's client can select no TLS 1.3 cipher suite, and sends neither padding nor KeyUpdate.
func TestOpenSSLWithEachCipherSuitePaddingAndKeyUpdates(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Options.IdleTimeout = routertest.WaitTimeout })
	for _, suite := range []string{"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"} {
		client := exec.CommandContext(t.Context(), "openssl", "s_client", "-connect", f.Listeners.TLS.Addr().String(), "-ciphersuites", suite, "-record_padding", "512", "-msg")
		input, err := client.StdinPipe()
		require.NoError(t, err)
		output, err := client.StdoutPipe()
		require.NoError(t, err)
		client.Stderr = client.Stdout
		require.NoError(t, client.Start())
		var transcript strings.Builder
		lines := bufio.NewScanner(io.TeeReader(output, &transcript))
		// The command K requests a KeyUpdate in return, and k does not.
		for _, step := range [][2]string{{routertest.GetRequest, "200 OK"}, {"k\n", "KEYUPDATE"}, {routertest.GetRequest, "200 OK"}, {"K\n", "KEYUPDATE"}, {routertest.GetRequest, "200 OK"}} {
			_, err = io.WriteString(input, step[0])
			require.NoError(t, err)
			for isFound := false; !isFound; isFound = strings.Contains(lines.Text(), step[1]) {
				require.True(t, lines.Scan(), "no %q in:\n%s", step[1], &transcript)
			}
		}
		input.Close()
		_, _ = io.Copy(&transcript, output)
		require.NoError(t, client.Wait())
		require.Contains(t, transcript.String(), "Cipher is "+suite)
		require.Regexp(t, "<<< .*KeyUpdate", transcript.String())
	}
}
