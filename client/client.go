// Package client is the Go client of the Cirrus API.
//
// A Client has every call of the API as a method, and adds DeployDirectory,
// which uploads an app and deploys it through controller failures.
package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
)

const (
	connectTimeout     = 5 * time.Second
	retryTimeout       = 2 * time.Minute
	retryInterval      = 250 * time.Millisecond
	maxIdleConnections = 512
)

// Config locates a cluster.
type Config struct {
	// URLs holds the API URL of one or more controllers.
	URLs  []string `json:"api_urls"`
	Token string   `json:"token"`
	// AuthorityPEM, if set, replaces the system's trusted certificates for https URLs.
	AuthorityPEM string `json:"authority_pem,omitempty"`
}

// Client calls the API. It is safe for concurrent use.
type Client struct {
	cirrusv1connect.CirrusServiceClient
	cirrusv1connect.AdminServiceClient

	transport *failoverTransport
}

// New returns a client for the cluster that config describes.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no API URL is configured")
	}
	// Keep-alive probes end a call to a controller that lost power within about 10 s.
	dialer := &net.Dialer{Timeout: connectTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 4 * time.Second, Interval: 2 * time.Second, Count: 3}}
	base := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dialer.DialContext, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute}
	if config.AuthorityPEM != "" {
		base.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !base.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(config.AuthorityPEM)) {
			return nil, errors.New("the certificate authority file contains no PEM certificate")
		}
	}
	transport := &failoverTransport{base: base, authorization: "Bearer " + strings.TrimSpace(config.Token)}
	for _, text := range config.URLs {
		endpoint, err := url.Parse(strings.TrimSpace(text))
		if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return nil, fmt.Errorf("API URL %q must have the form http://HOST:PORT or https://HOST:PORT", text)
		}
		transport.endpoints = append(transport.endpoints, endpoint)
	}
	const baseURL = "http://controller" // failoverTransport replaces the scheme and host.
	return &Client{
		CirrusServiceClient: cirrusv1connect.NewCirrusServiceClient(transport, baseURL),
		AdminServiceClient:  cirrusv1connect.NewAdminServiceClient(transport, baseURL),
		transport:           transport,
	}, nil
}

// Close releases idle connections.
func (c *Client) Close() { c.transport.base.CloseIdleConnections() }

// Retry repeats call, which must be idempotent, for up to two minutes while the
// cluster is unavailable. It does not wait for a cluster that has never answered.
func (c *Client) Retry(ctx context.Context, call func() error) error {
	var deadline time.Time
	for {
		usedIndex := c.transport.currentIndex.Load()
		err := call()
		if !isTransient(err) || ctx.Err() != nil || !c.transport.hasConnected.Load() {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(retryTimeout)
		} else if time.Now().After(deadline) {
			return err
		}
		c.transport.currentIndex.CompareAndSwap(usedIndex, usedIndex+1) // Concurrent failures advance it once.
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return err
		}
	}
}

// isTransient reports whether the controller said that it is unavailable, or the connection to it broke.
func isTransient(err error) bool {
	callError, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return false
	}
	switch callError.Code() {
	case connect.CodeUnavailable, connect.CodeCanceled: // A controller that stops cancels its calls.
		return true
	case connect.CodeInternal, connect.CodeUnknown, connect.CodeInvalidArgument:
		return !connect.IsWireError(err) // The library gives these codes to a truncated response.
	default:
		return false
	}
}

// failoverTransport sends each call to the first controller that accepts a connection.
type failoverTransport struct {
	base          *http.Transport
	authorization string
	endpoints     []*url.URL
	currentIndex  atomic.Uint32
	hasConnected  atomic.Bool
}

func (t *failoverTransport) Do(request *http.Request) (*http.Response, error) {
	firstIndex := int(t.currentIndex.Load())
	body := request.Body
	for offset := 0; ; offset++ {
		index := (firstIndex + offset) % len(t.endpoints)
		attempt := request.Clone(request.Context())
		attempt.URL.Scheme, attempt.URL.Host, attempt.Host, attempt.Body = t.endpoints[index].Scheme, t.endpoints[index].Host, "", body
		attempt.Header.Set("Authorization", t.authorization)
		response, err := t.sendWithWatchdog(attempt)
		if err == nil && response.Header.Get("Cirrus-Error") != "" {
			_ = response.Body.Close()
			return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("API URL %q is the address of a router, expected the API address of a controller", t.endpoints[index].Redacted()))
		}
		if networkError, ok := errors.AsType[*net.OpError](err); !ok || networkError.Op != "dial" {
			t.hasConnected.Store(true)
			t.currentIndex.CompareAndSwap(uint32(firstIndex), uint32(index))
			return response, err
		}
		if offset == len(t.endpoints)-1 || request.GetBody == nil {
			return nil, fmt.Errorf("no controller is reachable: %w", err)
		}
		if body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}
