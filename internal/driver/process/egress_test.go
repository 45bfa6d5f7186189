//go:build linux

package process

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/internal/util/quota"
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
			go func() {
				handle(connection.(*net.TCPConn))
				connection.Close()
			}()
		}
	}()
}

// refusedPattern matches a failure of connect itself, and not of a later read.
const refusedPattern = "dial tcp .*: connect: connection refused"

func answerPing(connection *net.TCPConn) {
	request, _ := io.ReadAll(connection)
	_, _ = connection.Write(append(request, " answered"...))
}

// answerQuery resolves every name to the remote machine, unless code is an error.
func answerQuery(query []byte, code dnsmessage.RCode) []byte {
	var message dnsmessage.Message
	if message.Unpack(query) != nil {
		return nil
	}
	message.Response, message.RecursionAvailable, message.RCode = true, true, code
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA && code == dnsmessage.RCodeSuccess {
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET},
			Body:   &dnsmessage.AResource{A: netip.MustParseAddr(sandboxtest.RemoteAddress).As4()},
		}}
	}
	response, _ := message.Pack()
	return response
}

func serveDNS(t *testing.T, address string, code dnsmessage.RCode) {
	serveTCP(t, address, func(connection *net.TCPConn) {
		var length uint16
		_ = binary.Read(connection, binary.BigEndian, &length)
		query, _ := io.ReadAll(io.LimitReader(connection, int64(length)))
		response := answerQuery(query, code)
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
			_, _ = socket.WriteTo(answerQuery(query[:length], code), client)
		}
	}()
}

func TestOutboundTraffic(t *testing.T) {
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	const deniedAddress, laterHostAddress, routerAddress = "198.51.100.130", "198.51.100.9", "198.51.100.10"
	var forbiddenCount atomic.Int32
	countForbidden := func(*net.TCPConn) { forbiddenCount.Add(1) }
	sandboxtest.AddRemoteMachine(t, func() {
		sandboxtest.AddAddress(t, sandboxtest.RemoteDevice, deniedAddress)
		serveTCP(t, deniedAddress+":7000", countForbidden)
		// The port is the app's own, whose wildcard listener must not capture the connection.
		serveTCP(t, sandboxtest.RemoteAddress+":8080", answerPing)
		sandboxtest.AddAddress(t, sandboxtest.RemoteDevice, routerAddress)
		serveTCP(t, routerAddress+":443", answerPing)
		serveTCP(t, routerAddress+":7000", countForbidden)
		serveTCP(t, sandboxtest.RemoteAddress+":7001", func(connection *net.TCPConn) {
			_, _ = io.ReadAll(connection)
			_ = connection.SetLinger(0)
		})
	})
	serveTCP(t, ":7000", countForbidden)
	serveDNS(t, "127.0.0.1:53", dnsmessage.RCodeSuccess)
	resolverPath := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(resolverPath, []byte("# the first is down\r\nnameserver 127.0.0.2\r\nnameserver 127.0.0.1\r\n"), 0o600))

	d := startDriver(t, Config{ResolverPath: resolverPath, EgressPolicy: egress.Policy{DeniedNetworks: []netip.Prefix{netip.MustParsePrefix("198.51.100.128/25")}}})
	router := netip.MustParseAddrPort(routerAddress + ":443")
	d.SetCluster(&egress.Cluster{Nodes: map[netip.Addr]bool{router.Addr(): true}, PublicListeners: map[netip.AddrPort]bool{router: true}})
	sandboxtest.AddAddress(t, sandboxtest.HostDevice, laterHostAddress)
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	var output outputTail
	spec.Log = output.writeChunk
	restored, neighbor := restoreSnapshot(t, d, spec), restoreSnapshot(t, d, spec)
	callApp(t, neighbor, "/shell", "PORT=7002 ./probe > /dev/null 2>&1 & until grep -q :1B5A /proc/net/tcp*; do sleep 0.01; done")

	for destination, expected := range map[string]string{
		sandboxtest.RemoteAddress + ":8080": "^ping answered$",
		sandboxtest.RemoteAddress + ":7001": "connection reset",
		deniedAddress + ":7000":             "permission denied",
		sandboxtest.RemoteAddress + ":7003": refusedPattern,
		sandboxtest.HostAddress + ":7000":   refusedPattern,
		laterHostAddress + ":7000":          refusedPattern,
		routerAddress + ":7000":             refusedPattern,
		routerAddress + ":443":              "^ping answered$",
		"127.0.0.1:7000":                    "connection refused",
		"127.0.0.1:7002":                    "connection refused",
	} {
		assert.Regexp(t, expected, callApp(t, restored, "/dial", destination), destination)
	}
	assert.Contains(t, output.String(), "the connection to "+routerAddress+":7000 was denied: it is the address of a node")
	assert.Zero(t, forbiddenCount.Load())
	for _, network := range []string{"udp", "tcp"} {
		assert.Equal(t, "["+sandboxtest.RemoteAddress+"]", callApp(t, restored, "/resolve", network+" database.test"))
	}
	assert.Contains(t, callApp(t, restored, "/shell", "getent ahostsv4 database.test"), sandboxtest.RemoteAddress)
}

func TestConnectWaitsForSilentServer(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	sandboxtest.AddRemoteMachine(t, func() { serveTCP(t, sandboxtest.RemoteAddress+":7000", answerPing) })
	d := startDriver(t, Config{})
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{}))
	// No machine on the test's link has this address.
	const script = `python3 -c 'import socket; socket.create_connection(("198.51.100.77", 7000), 0.3)'`
	require.Contains(t, callApp(t, restored, "/shell", script), "timed out")
	require.Equal(t, "ping answered", callApp(t, restored, "/dial", sandboxtest.RemoteAddress+":7000"))
}

func TestDNSFailsOverAndFollowsTheResolverFile(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	serveDNS(t, "127.0.0.2:53", dnsmessage.RCodeNameError)
	serveDNS(t, "127.0.0.3:53", dnsmessage.RCodeServerFailure)
	serveDNS(t, "127.0.0.4:53", dnsmessage.RCodeRefused)
	serveDNS(t, "127.0.0.5:53", dnsmessage.RCodeSuccess)
	path := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(path, []byte("nameserver 127.0.0.2\nnameserver 127.0.0.5\n"), 0o600))
	d := startDriver(t, Config{ResolverPath: path})
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{}))
	require.Contains(t, callApp(t, restored, "/resolve", "udp database.test"), "no such host")
	require.Contains(t, callApp(t, restored, "/resolve", "udp "+egress.HostName), "no such host")

	require.NoError(t, os.WriteFile(path, []byte("nameserver 127.0.0.3\nnameserver 127.0.0.4\nnameserver 127.0.0.5\nsearch new.test\n"), 0o600))
	for _, network := range []string{"udp", "tcp"} {
		require.Eventually(t, func() bool {
			return callApp(t, restored, "/resolve", network+" database.test") == "["+sandboxtest.RemoteAddress+"]"
		}, testTimeout, pollInterval)
	}
	require.Contains(t, callApp(t, restored, "/shell", "cat /etc/resolv.conf"), "search new.test")
}

func TestHostAccess(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	serveTCP(t, "127.0.0.1:8080", answerPing) // the app's own port
	d := startDriver(t, Config{EgressPolicy: egress.Policy{AllowsHostAccess: true}, ResolverPath: os.DevNull})
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{}))
	for _, name := range []string{egress.HostName, "Other.localhost"} {
		require.Equal(t, "ping answered", callApp(t, restored, "/dial", name+":8080"))
	}
}

// holdConnectionsScript opens up to COUNT connections, prints how many succeeded, and keeps them open without reading.
const holdConnectionsScript = `python3 -c '
import os, socket, time
sockets = [socket.socket() for _ in range(COUNT)]
print(sum(s.connect_ex(("` + sandboxtest.RemoteAddress + `", 7000)) == 0 for s in sockets))
if os.fork() == 0:
    os.closerange(0, 3)
    time.sleep(600)
'`

func holdConnections(t *testing.T, app driver.Instance, count string) string {
	return callApp(t, app, "/shell", strings.Replace(holdConnectionsScript, "COUNT", count, 1))
}

func TestProjectThatLeaksConnectionsLeavesSomeForOthers(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	sandboxtest.AddRemoteMachine(t, func() { serveTCP(t, sandboxtest.RemoteAddress+":7000", answerPing) })
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1024, Max: 1024})) // 64 connections an instance
	d := startDriver(t, Config{Descriptors: quota.NewPool(512)})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	var counts []string
	for _, spec.Project = range []string{"leaky", "leaky", "leaky", "leaky", "leaky", "other"} {
		counts = append(counts, holdConnections(t, restoreSnapshot(t, d, spec), "100"))
	}
	require.Equal(t, []string{"64", "64", "64", "0", "0", "48"}, counts)
}

func TestStalledConnectionsAreChargedToTheirProject(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	var resetCount atomic.Int32
	sandboxtest.AddRemoteMachine(t, func() {
		serveTCP(t, sandboxtest.RemoteAddress+":7000", func(connection *net.TCPConn) {
			for err := error(nil); err == nil; {
				_, err = connection.Write(make([]byte, 64<<10))
			}
			resetCount.Add(1)
		})
	})
	const capacity = 4 << 20
	memory := quota.NewPool(capacity)
	d := startDriver(t, Config{SocketMemory: memory})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	spec.Project = "stalled"
	restored := restoreSnapshot(t, d, spec)
	require.Equal(t, "40", holdConnections(t, restored, "40"))
	require.Eventually(t, func() bool { return resetCount.Load() >= 20 }, testTimeout, pollInterval)
	require.True(t, memory.TryAcquire("other", capacity/8))
	restored.Stop(0)
	require.Eventually(t, func() bool { return memory.TryAcquire("other", capacity*5/8) }, testTimeout, pollInterval, "the charge must end with the instance")
}
