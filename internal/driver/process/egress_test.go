//go:build linux

package process

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func serveTCP(t *testing.T, address string, handle func(*net.TCPConn)) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			handle(connection.(*net.TCPConn))
			connection.Close()
		}
	}()
}

// answerQuery resolves every name to the remote machine.
func answerQuery(query []byte) []byte {
	var message dnsmessage.Message
	if message.Unpack(query) != nil {
		return nil
	}
	message.Response, message.RecursionAvailable = true, true
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET},
			Body:   &dnsmessage.AResource{A: netip.MustParseAddr(sandboxtest.RemoteAddress).As4()},
		}}
	}
	response, _ := message.Pack()
	return response
}

func serveDNS(t *testing.T, address string) {
	serveTCP(t, address, func(connection *net.TCPConn) {
		var length uint16
		_ = binary.Read(connection, binary.BigEndian, &length)
		query, _ := io.ReadAll(io.LimitReader(connection, int64(length)))
		response := answerQuery(query)
		_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
	})
	socket, err := net.ListenPacket("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		for query := make([]byte, 512); ; {
			length, client, err := socket.ReadFrom(query)
			if err != nil {
				return
			}
			_, _ = socket.WriteTo(answerQuery(query[:length]), client)
		}
	}()
}

func TestOutboundTraffic(t *testing.T) {
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	const deniedAddress, laterHostAddress = "198.51.100.130", "198.51.100.9"
	var forbiddenCount atomic.Int32
	countForbidden := func(*net.TCPConn) { forbiddenCount.Add(1) }
	sandboxtest.AddRemoteMachine(t, func() {
		sandboxtest.AddAddress(t, sandboxtest.RemoteDevice, deniedAddress)
		serveTCP(t, deniedAddress+":7000", countForbidden)
		// The port is the app's own, whose wildcard listener must not capture the connection.
		serveTCP(t, sandboxtest.RemoteAddress+":8080", func(connection *net.TCPConn) {
			request, _ := io.ReadAll(connection)
			_, _ = connection.Write(append(request, " answered"...))
		})
		serveTCP(t, sandboxtest.RemoteAddress+":7001", func(connection *net.TCPConn) {
			_, _ = io.ReadAll(connection)
			_ = connection.SetLinger(0)
		})
	})
	serveTCP(t, ":7000", countForbidden)
	serveDNS(t, "127.0.0.1:53")
	resolverPath := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(resolverPath, []byte("# the first is down\r\nnameserver 127.0.0.2\r\nnameserver 127.0.0.1\r\n"), 0o600))

	d := startDriver(t, Config{ResolverPath: resolverPath, DeniedNetworks: []netip.Prefix{netip.MustParsePrefix("198.51.100.128/25")}})
	sandboxtest.AddAddress(t, sandboxtest.HostDevice, laterHostAddress)
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	restored, neighbor := restoreSnapshot(t, d, spec), restoreSnapshot(t, d, spec)
	callApp(t, neighbor, "/shell", "PORT=7002 ./probe > /dev/null 2>&1 & until grep -q :1B5A /proc/net/tcp*; do sleep 0.01; done")

	for destination, expected := range map[string]string{
		sandboxtest.RemoteAddress + ":8080": "^ping answered$",
		sandboxtest.RemoteAddress + ":7001": "connection reset",
		deniedAddress + ":7000":             "permission denied",
		sandboxtest.HostAddress + ":7000":   "permission denied",
		laterHostAddress + ":7000":          "^$|connection reset",
		"127.0.0.1:7000":                    "connection refused",
		"127.0.0.1:7002":                    "connection refused",
	} {
		assert.Regexp(t, expected, callApp(t, restored, "/dial", destination), destination)
	}
	assert.Zero(t, forbiddenCount.Load())
	for _, network := range []string{"udp", "tcp"} {
		assert.Equal(t, "["+sandboxtest.RemoteAddress+"]", callApp(t, restored, "/resolve", network+" database.test"))
	}
	assert.Contains(t, callApp(t, restored, "/shell", "getent ahostsv4 database.test"), sandboxtest.RemoteAddress)
}
