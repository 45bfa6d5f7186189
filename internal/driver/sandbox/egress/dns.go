//go:build linux

package egress

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// HostName is the name of the host's 127.0.0.1 under Policy.AllowsHostAccess.
const HostName = "host.cirrus.internal"

// hostAddress is the address of HostName: the dummy address of RFC 7600, which no machine has.
var hostAddress = netip.MustParseAddr("192.0.0.8")

// isolatedAddress is the address of every name under Tenant.IsIsolated. RFC 5737 reserves it.
var isolatedAddress = netip.MustParseAddr("203.0.113.1")

const (
	dnsPort = 53
	// dnsIdleTimeout closes a TCP connection on which the app sends no query.
	dnsIdleTimeout   = 10 * time.Second
	maxQueryBytes    = 1232
	maxResponseBytes = 4096
)

// failoverCodes say nothing about the name, so glibc also asks its next server.
var failoverCodes = []dnsmessage.RCode{dnsmessage.RCodeServerFailure, dnsmessage.RCodeNotImplemented, dnsmessage.RCodeRefused}

func (e *Endpoint) receiveQuery() {
	query := make([]byte, maxQueryBytes)
	length, client, err := e.nameServer.ReadFrom(query)
	if err != nil {
		return
	}
	// A query that is over the limit or unanswered is dropped, and the app's resolver retries.
	e.startTransfer(func(owner *assignment) {
		defer e.activity.addTransfer(proxyAddress).recordEnd()
		if owner.IsIsolated { // A thread that waited for a dropped query would look idle to a trial.
			_, _ = e.nameServer.WriteTo(answerQuery(query[:length], isolatedAddress, func(string) bool { return true }), client)
			return
		}
		if response := e.proxy.resolveQuery(owner.dialContext, "udp", query[:length]); response != nil {
			_, _ = e.nameServer.WriteTo(response, client)
		}
	})
}

func (p *Proxy) serveStreamQueries(ctx context.Context, app *net.TCPConn) {
	defer app.Close()
	defer context.AfterFunc(ctx, func() { app.Close() })()
	for app.SetDeadline(time.Now().Add(dnsIdleTimeout)) == nil {
		query, err := readStreamMessage(app)
		if err != nil {
			return
		}
		if response := p.resolveQuery(ctx, "tcp", query); response == nil || writeStreamMessage(app, response) != nil {
			return
		}
		time.Sleep(time.Second / transfersPerSecond)
	}
}

// resolveQuery returns the first conclusive response of the host's name servers, else
// the last response, else nil. The servers are exempt from the policy: many
// hosts use a loopback or link-local one.
func (p *Proxy) resolveQuery(ctx context.Context, network string, query []byte) (lastResponse []byte) {
	if p.config.Policy.AllowsHostAccess {
		if response := answerHostQuery(query); response != nil {
			return response
		}
	}
	config := p.resolver.readConfig()
	ctx, cancel := context.WithTimeout(ctx, config.timeout)
	defer cancel()
	// The app knows one server, so its timeout must cover all of them. A slow server can still answer.
	servers, responses := config.servers, make(chan []byte, len(config.servers))
	failoverDelay := config.timeout / time.Duration(len(servers)+1)
	for pendingCount := 0; len(servers)+pendingCount > 0; {
		if len(servers) > 0 {
			go func(server netip.AddrPort) {
				response, err := exchangeQuery(ctx, network, server, query)
				if err != nil {
					response = nil
				}
				responses <- response
			}(servers[0])
			servers, pendingCount = servers[1:], pendingCount+1
		}
		select {
		case <-time.After(failoverDelay):
		case response := <-responses:
			pendingCount--
			if response != nil {
				lastResponse = response
			}
			if header, err := new(dnsmessage.Parser).Start(response); err == nil && !slices.Contains(failoverCodes, header.RCode) {
				return response
			}
		}
	}
	return lastResponse
}

// answerHostQuery returns nil unless query is for HostName or a name below localhost.
func answerHostQuery(query []byte) []byte {
	return answerQuery(query, hostAddress, func(name string) bool { return name == HostName+"." || strings.HasSuffix(name, ".localhost.") })
}

// answerQuery resolves the name in query to address, or returns nil if hasName is false for its lowercase form.
func answerQuery(query []byte, address netip.Addr, hasName func(string) bool) []byte {
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil {
		return nil
	}
	question, err := parser.Question()
	if err != nil || !hasName(strings.ToLower(question.Name.String())) {
		return nil
	}
	message := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: header.ID, Response: true, Authoritative: true, RecursionDesired: header.RecursionDesired, RecursionAvailable: true},
		Questions: []dnsmessage.Question{question},
	}
	if question.Type == dnsmessage.TypeA {
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET},
			Body:   &dnsmessage.AResource{A: address.As4()},
		}}
	}
	response, _ := message.Pack() // nil for a name that cannot be encoded
	return response
}

func exchangeQuery(ctx context.Context, network string, server netip.AddrPort, query []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var dialer net.Dialer
	connection, err := dialer.DialContext(ctx, network, server.String())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	if network == "tcp" {
		if err := writeStreamMessage(connection, query); err != nil {
			return nil, err
		}
		return readStreamMessage(connection)
	}
	if _, err := connection.Write(query); err != nil {
		return nil, err
	}
	response := make([]byte, maxResponseBytes)
	length, err := connection.Read(response)
	return response[:length], err
}

// writeStreamMessage adds the length prefix of DNS over TCP.
func writeStreamMessage(stream io.Writer, message []byte) error {
	_, err := stream.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...))
	return err
}

func readStreamMessage(stream io.Reader) ([]byte, error) {
	var length uint16
	if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	message := make([]byte, length)
	_, err := io.ReadFull(stream, message)
	return message, err
}
