package dev

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
)

// controllerProbeTimeout exceeds the time for which a controller's readiness check waits for an election.
const controllerProbeTimeout = 3 * time.Second

// apiProxy gives several controllers one address. It relays each connection to a controller that is ready.
type apiProxy struct {
	controllers []clusterfile.Node
	probeClient *http.Client

	mutex        sync.Mutex
	currentIndex int
	// selection ends when another controller is selected, and with it the connections to the current one.
	selection    context.Context
	endSelection context.CancelFunc
}

// serveAPIProxy returns nil when ctx ends.
func serveAPIProxy(ctx context.Context, listener net.Listener, controllers []clusterfile.Node) error {
	proxy := &apiProxy{controllers: controllers, probeClient: &http.Client{Transport: &http.Transport{}, Timeout: controllerProbeTimeout}}
	proxy.selection, proxy.endSelection = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		if connection, err := listener.Accept(); err == nil {
			go proxy.relayConnection(ctx, connection)
		} else {
			time.Sleep(readinessInterval)
		}
	}
	return nil
}

// selectController keeps the current controller unless it is not ready and another one is.
func (p *apiProxy) selectController(ctx context.Context) (index int, selection context.Context) {
	p.mutex.Lock()
	firstIndex := p.currentIndex
	p.mutex.Unlock()
	readyIndex := firstIndex
	for offset := range p.controllers {
		if index := (firstIndex + offset) % len(p.controllers); checkReadiness(ctx, p.probeClient, p.controllers[index]) == nil {
			readyIndex = index
			break
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if readyIndex != firstIndex && p.currentIndex == firstIndex {
		p.endSelection()
		p.currentIndex = readyIndex
		p.selection, p.endSelection = context.WithCancel(ctx)
	}
	return p.currentIndex, p.selection
}

func (p *apiProxy) relayConnection(ctx context.Context, client net.Conn) {
	defer client.Close()
	firstIndex, selection := p.selectController(ctx)
	// If none is ready, any controller that runs can tell the client why.
	for offset := range p.controllers {
		controller, err := net.DialTimeout("tcp", p.controllers[(firstIndex+offset)%len(p.controllers)].Address, controllerProbeTimeout)
		if err != nil {
			continue
		}
		defer controller.Close()
		defer context.AfterFunc(selection, func() { controller.Close() })()
		go func() {
			_, _ = io.Copy(controller, client)
			controller.Close()
		}()
		_, _ = io.Copy(client, controller)
		return
	}
	if request, err := http.ReadRequest(bufio.NewReader(client)); err == nil && request.Body.Close() == nil {
		_ = (&http.Response{StatusCode: http.StatusBadGateway, ProtoMajor: 1, ProtoMinor: 1, Close: true}).Write(client)
	}
}
