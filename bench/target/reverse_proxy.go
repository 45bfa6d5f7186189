package target

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"runtime"
	"sync"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// ReverseProxyCommand is the hidden command of the running program that calls ServeReverseProxy.
const ReverseProxyCommand = "reverse-proxy"

const copyBufferSize = 32 << 10

// FormatJSON returns the configuration file of a ReverseProxy hop.
func (h *hop) FormatJSON() (string, error) {
	data, err := json.Marshal(h)
	return string(data), err
}

// ServeReverseProxy runs one hop of the standard library's proxy until ctx ends.
func ServeReverseProxy(ctx context.Context, configPath string) error {
	var config hop
	data, err := os.ReadFile(configPath)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &config); err != nil {
		return err
	}
	runtime.GOMAXPROCS(2 * config.WorkerCount) // it needs about twice the CPU of the other peers
	identity, err := pki.Load(config.Directory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	if config.AcceptsTLS {
		serverTLS := identity.ServerTLS()
		if !config.VerifiesClient {
			serverTLS = &tls.Config{GetCertificate: serverTLS.GetCertificate}
		}
		listener = tls.NewListener(listener, serverTLS)
	}
	scheme := "http"
	if config.DialsTLS {
		scheme = "https"
	}
	return node.ServeHTTP(ctx, listener, &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = scheme, config.Backends[config.Routes[request.In.Host]]
			request.SetXForwarded()
		},
		Transport:  &http.Transport{MaxIdleConnsPerHost: config.GetPoolLimit(), DisableCompression: true, TLSClientConfig: identity.ClientTLS(pki.RoleHost, "")},
		BufferPool: &bufferPool{sync.Pool{New: func() any { return new([copyBufferSize]byte) }}},
		ErrorLog:   log.New(io.Discard, "", 0),
	})
}

type bufferPool struct{ pool sync.Pool }

func (p *bufferPool) Get() []byte       { return p.pool.Get().(*[copyBufferSize]byte)[:] }
func (p *bufferPool) Put(buffer []byte) { p.pool.Put((*[copyBufferSize]byte)(buffer)) }
