package sockdiag

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// SocketType is the type of a diagnostic socket.
	SocketType = unix.SOCK_RAW | unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC

	trialTimeout = 5 * time.Second
)

// proofTrial is a loopback connection whose server reads a first request, and closes around the second.
type proofTrial struct {
	address string
	// readSize is the number of bytes of the second request that the server reads.
	readSize                               int64
	closesFirst, halfCloses, hasZeroLinger bool
}

// VerifyProof checks on loopback connections that ReadWatch.ProveUnread is right on this kernel.
func VerifyProof() error {
	const address = "127.0.0.1:0"
	for _, trial := range []proofTrial{
		{address: address}, {address: address, closesFirst: true},
		{address: address, readSize: 1}, {address: address, readSize: 6, hasZeroLinger: true},
	} {
		if isProven, err := trial.proveSecondRequestUnread(); err != nil {
			return err
		} else if isProven != (trial.readSize == 0) {
			return fmt.Errorf("the proof that a request is unread returned %t for %+v", isProven, trial)
		}
	}
	return nil
}

func (t proofTrial) proveSecondRequestUnread() (isProven bool, err error) {
	const firstRequest, secondRequest = "first", "second"
	client, server, err := connectOnLoopback(t.address)
	if err != nil {
		return false, err
	}
	defer client.Close()
	defer server.Close()
	local, peer := client.RemoteAddr().(*net.TCPAddr).AddrPort(), client.LocalAddr().(*net.TCPAddr).AddrPort()
	querySocket, err := OpenSocket()
	if err != nil {
		return false, err
	}
	defer unix.Close(querySocket)
	reportSocket, err := OpenSocket()
	if err != nil {
		return false, err
	}
	monitor, err := NewMonitor(reportSocket, local.Port())
	if err != nil {
		return false, err
	}
	defer monitor.Close()
	watch, err := monitor.StartWatch(peer, func() (State, error) { return ReadState(querySocket, local, peer) })
	if err != nil {
		return false, err
	}
	sendRequest := func(text string, readSize int64) error {
		_, _ = client.Write([]byte(text)) // fails after the server's reset
		_, err := io.CopyN(io.Discard, server, readSize)
		return err
	}
	err = errors.Join(server.SetDeadline(time.Now().Add(trialTimeout)), sendRequest(firstRequest, int64(len(firstRequest))))
	if t.hasZeroLinger {
		err = errors.Join(err, server.SetLinger(0))
	}
	if t.halfCloses {
		err = errors.Join(err, server.CloseWrite())
	} else if t.closesFirst {
		err = errors.Join(err, server.Close())
	}
	err = errors.Join(err, sendRequest(secondRequest, t.readSize))
	_, _, _ = server.Close(), client.SetLinger(0), client.Close()
	return err == nil && watch.ProveUnread(int64(len(firstRequest)), trialTimeout), err
}

func connectOnLoopback(address string) (client, server *net.TCPConn, err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	dialed, err := net.DialTimeout("tcp", listener.Addr().String(), trialTimeout)
	if err != nil {
		return nil, nil, err
	}
	accepted, err := listener.Accept()
	if err != nil {
		_ = dialed.Close()
		return nil, nil, err
	}
	return dialed.(*net.TCPConn), accepted.(*net.TCPConn), nil
}

// OpenSocket returns a diagnostic socket in the network namespace of this process.
func OpenSocket() (int, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, SocketType, unix.NETLINK_SOCK_DIAG)
	return socket, os.NewSyscallError("socket(NETLINK_SOCK_DIAG)", err)
}
