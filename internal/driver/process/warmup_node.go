//go:build linux

package process

import (
	"bufio"
	"context"
	"io"
	"os"
	"slices"
	"time"
)

const (
	nodeWarmupTimeout = time.Second
	nodeWarmupCount   = 2

	// nonHTTPInput is not a request in any version of HTTP. The parser of node:http
	// answers it with exactly nodeParserResponse, unless the app handles clientError.
	nonHTTPInput       = "\x00\r\n\r\n"
	nodeParserResponse = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n"

	// nodeRefusedRequest lacks Host and has an unknown expectation. For either reason
	// node:http writes a complete response itself, and emits no request event.
	nodeRefusedRequest = "OPTIONS * HTTP/1.1\r\nExpect: cirrus-probe\r\nUser-Agent: cirrus-probe\r\n\r\n"
)

// warmUpNodeServer makes a node:http server compile its code for requests and
// responses, without running a handler of the app (journal 150). It is only an
// optimization, so it ignores errors.
func (c appClient) warmUpNodeServer(ctx context.Context) {
	if c.usesH2C || !slices.Contains(c.sandbox.ListExecutableNames(), "node") {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, nodeWarmupTimeout)
	defer cancel()
	if c.exchangeText(ctx, nonHTTPInput) != nodeParserResponse {
		return
	}
	for range nodeWarmupCount {
		c.exchangeText(ctx, nodeRefusedRequest)
	}
}

// exchangeText sends input on a new connection, and returns the reply up to its first empty line.
func (c appClient) exchangeText(ctx context.Context, input string) (head string) {
	const maxHeadBytes = 4096
	_ = c.useConnection(ctx, func(connection *os.File) error {
		_, err := io.WriteString(connection, input)
		reader := bufio.NewReader(io.LimitReader(connection, maxHeadBytes))
		for line := ""; err == nil && line != "\r\n"; head += line {
			line, err = reader.ReadString('\n')
		}
		return err
	})
	return head
}
