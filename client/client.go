// Package client is the Go client of the Cirrus API.
//
// A Client has every call of the API as a method, and adds DeployImage and DeployDirectory,
// which upload an app and deploy it through controller failures.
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
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
)

// RetryTimeout is how long Retry waits for an unavailable cluster.
const RetryTimeout = 2 * time.Minute

const (
	connectTimeout     = 5 * time.Second
	retryInterval      = 250 * time.Millisecond
	maxIdleConnections = 512
)

// Config locates a cluster.
type Config struct {
	// URLs holds the API URL of one or more controllers.
	URLs []string `json:"api_urls"`
	// DiscoveredURLs are tried after URLs, until a controller announces the current ones.
	DiscoveredURLs []string `json:"discovered_urls,omitempty"`
	Token          string   `json:"token"`
	// AuthorityPEM, if set, replaces the system's trusted certificates for https URLs.
	AuthorityPEM string `json:"authority_pem,omitempty"`
	// OnDiscovery, if set, receives each new value for DiscoveredURLs.
	OnDiscovery func(urls []string) `json:"-"`
}

// Client calls the API. It is safe for concurrent use.
type Client struct {
	cirrusv1connect.CirrusServiceClient
	cirrusv1connect.MetricsServiceClient
	cirrusv1connect.AdminServiceClient
	cirrusv1connect.EventServiceClient
	// OnRetry, if set before the first call, receives each distinct error after which Retry repeats a call.
	OnRetry func(error)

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
	transport := &failoverTransport{base: base, authorization: "Bearer " + strings.TrimSpace(config.Token), onDiscovery: config.OnDiscovery}
	for _, text := range config.URLs {
		endpoint, err := url.Parse(strings.TrimSpace(text))
		if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return nil, fmt.Errorf("API URL %q must have the form http://HOST:PORT or https://HOST:PORT", text)
		}
		transport.configured = append(transport.configured, endpoint)
	}
	transport.setDiscoveredURLs(config.DiscoveredURLs)
	const baseURL = "http://controller" // failoverTransport replaces the scheme and host.
	return &Client{
		CirrusServiceClient:  cirrusv1connect.NewCirrusServiceClient(transport, baseURL),
		MetricsServiceClient: cirrusv1connect.NewMetricsServiceClient(transport, baseURL),
		AdminServiceClient:   cirrusv1connect.NewAdminServiceClient(transport, baseURL),
		EventServiceClient:   cirrusv1connect.NewEventServiceClient(transport, baseURL),
		transport:            transport,
	}, nil
}

// Close releases idle connections.
func (c *Client) Close() { c.transport.base.CloseIdleConnections() }

// Retry repeats call, which must be idempotent, for up to RetryTimeout while the
// cluster is unavailable. It does not wait for a cluster that has never answered.
func (c *Client) Retry(ctx context.Context, call func() error) error {
	var deadline time.Time
	isReported := map[string]bool{}
	for {
		usedIndex := c.transport.currentIndex.Load()
		err := call()
		if !isTransient(err) || ctx.Err() != nil || !c.transport.hasConnected.Load() {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(RetryTimeout)
		} else if time.Now().After(deadline) {
			return err
		}
		if c.OnRetry != nil && !isReported[err.Error()] {
			isReported[err.Error()] = true
			c.OnRetry(err)
		}
		c.transport.currentIndex.CompareAndSwap(usedIndex, usedIndex+1) // Concurrent failures advance it once.
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return err
		}
	}
}

// IsInterrupted reports whether err ended a call that a controller may have received, because it stopped or the connection broke.
func IsInterrupted(err error) bool {
	isRefusal := connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable
	return isTransient(err) && !isRefusal && !errors.Is(err, errUnreachable)
}

// isTransient reports whether the controller said that it is unavailable, or the connection to it broke.
func isTransient(err error) bool {
	callError, ok := errors.AsType[*connect.Error](err)
	if !ok || (callError.Code() == connect.CodeInternal && errors.Is(err, proto.Error)) { // The request cannot be encoded.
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
