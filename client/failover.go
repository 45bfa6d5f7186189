package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"cirrus.example/cirrus/internal/model/apiheader"
)

var errUnreachable = errors.New("no controller is reachable")

// failoverTransport sends each call to the first controller that takes it.
type failoverTransport struct {
	base          *http.Transport
	authorization string
	configured    []*url.URL
	onDiscovery   func(urls []string)
	endpoints     atomic.Pointer[endpointList]
	currentIndex  atomic.Uint32
	hasConnected  atomic.Bool
}

type endpointList struct {
	discoveredURLs []string
	// all has the configured endpoints, and then the other discovered ones.
	all []*url.URL
}

// setDiscoveredURLs accepts only https, so that the token goes to no server that is not authenticated.
func (t *failoverTransport) setDiscoveredURLs(urls []string) {
	list := &endpointList{discoveredURLs: urls, all: slices.Clone(t.configured)}
	for _, text := range urls {
		endpoint, err := url.Parse(text)
		if err == nil && endpoint.Scheme == "https" && !slices.ContainsFunc(list.all, func(known *url.URL) bool { return known.Host == endpoint.Host }) {
			list.all = append(list.all, endpoint)
		}
	}
	t.endpoints.Store(list)
}

func (t *failoverTransport) learnControllers(response *http.Response) {
	header := response.Header.Get(apiheader.ControllerURLs)
	if urls := strings.Split(header, ","); header != "" && !slices.Equal(urls, t.endpoints.Load().discoveredURLs) {
		t.setDiscoveredURLs(urls)
		if t.onDiscovery != nil {
			t.onDiscovery(urls)
		}
	}
}

func (t *failoverTransport) Do(request *http.Request) (*http.Response, error) {
	response, err := t.sendToAnyController(request)
	// The library would report these errors as a cancellation by the caller.
	if request.Context().Err() == nil && (errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)) {
		err = connect.NewError(connect.CodeUnavailable, err)
	}
	return response, err
}

func (t *failoverTransport) sendToAnyController(request *http.Request) (*http.Response, error) {
	endpoints, firstIndex := t.endpoints.Load().all, int(t.currentIndex.Load())
	var failure error
	for offset, body := 0, request.Body; ; offset++ {
		index := (firstIndex + offset) % len(endpoints)
		attempt := request.Clone(request.Context())
		attempt.URL.Scheme, attempt.URL.Host, attempt.Host, attempt.Body = endpoints[index].Scheme, endpoints[index].Host, "", body
		attempt.Header.Set("Authorization", t.authorization)
		response, mayRepeat, err := t.sendAttempt(attempt)
		if !mayRepeat {
			t.currentIndex.CompareAndSwap(uint32(firstIndex), uint32(index))
			return response, err
		}
		failure = errors.Join(failure, err)
		if offset == len(endpoints)-1 || request.GetBody == nil || request.Context().Err() != nil {
			return nil, fmt.Errorf("%w: %w", errUnreachable, failure)
		}
		if body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

// sendAttempt sets mayRepeat if the call failed and cannot have changed anything.
func (t *failoverTransport) sendAttempt(request *http.Request) (response *http.Response, mayRepeat bool, err error) {
	origin := request.URL.Scheme + "://" + request.URL.Host
	response, err = t.sendWithWatchdog(request)
	if networkError, ok := errors.AsType[*net.OpError](err); ok && networkError.Op == "dial" {
		return nil, true, err
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return nil, true, fmt.Errorf("%s: %w (the cluster's authority is tls/ca.crt in a controller's data directory; see --ca-file of cirrus login, or CIRRUS_CA_FILE)", origin, err)
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return nil, true, fmt.Errorf("%s does not use TLS; try the scheme http", origin)
	}
	if err == nil && response.StatusCode == http.StatusBadGateway {
		return nil, isReadOnly(request), errors.Join(fmt.Errorf("the proxy at %s reached no controller", origin), response.Body.Close())
	}
	t.hasConnected.Store(true)
	switch {
	case err != nil:
		return nil, isReadOnly(request), err
	case response.Header.Get("Cirrus-Error") != "":
		_ = response.Body.Close()
		return nil, false, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("API URL %q is the address of a router, expected the API address of a controller", origin))
	case response.StatusCode == http.StatusBadRequest && !response.ProtoAtLeast(1, 1): // Go's TLS server answers plain HTTP in this way.
		_ = response.Body.Close()
		return nil, false, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s requires TLS; use the scheme https", origin))
	case response.Header.Get(apiheader.Delivery) == apiheader.DeliveryNone:
		_ = response.Body.Close()
		return nil, true, fmt.Errorf("%s is starting, has an unusable disk, or reaches no majority of the controllers", origin)
	}
	t.learnControllers(response)
	return response, false, nil
}

// isReadOnly reports whether the schema declares that the method of request has no side effects.
func isReadOnly(request *http.Request) bool {
	name := strings.ReplaceAll(strings.TrimPrefix(request.URL.Path, "/"), "/", ".")
	method, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	if err != nil {
		return false
	}
	options, _ := method.Options().(*descriptorpb.MethodOptions)
	return options.GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
}
