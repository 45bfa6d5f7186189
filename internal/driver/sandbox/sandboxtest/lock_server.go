//go:build linux

package sandboxtest

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// LockServerAddress is where StartLockServer listens.
const LockServerAddress = RemoteAddress + ":7000"

// LockServer resembles a database with a session lock and a job queue. It serves one
// connection at a time, greets it with the line "locked", and echoes all lines but acknowledgments of jobs.
type LockServer struct {
	mutex  sync.Mutex
	holder net.Conn
	state  LockServerState
}

// LockServerState is what a LockServer has observed.
type LockServerState struct {
	IsLocked         bool
	ConnectionCount  int
	AcknowledgedJobs []string
}

// StartLockServer calls AddRemoteMachine.
func StartLockServer(t *testing.T) *LockServer {
	server := &LockServer{}
	AddRemoteMachine(t, func() {
		listener, err := net.Listen("tcp", LockServerAddress)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				server.serveConnection(connection)
			}
		}()
	})
	return server
}

func (s *LockServer) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}

func (s *LockServer) serveConnection(connection net.Conn) {
	defer connection.Close()
	s.updateState(func() {
		s.holder, s.state.IsLocked = connection, true
		s.state.ConnectionCount++
	})
	defer s.updateState(func() { s.state.IsLocked = false })
	fmt.Fprintln(connection, "locked")
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "job") {
			s.updateState(func() { s.state.AcknowledgedJobs = append(s.state.AcknowledgedJobs, lines.Text()) })
		} else {
			fmt.Fprintln(connection, lines.Text())
		}
	}
}

// GetState returns a copy of the state.
func (s *LockServer) GetState() (state LockServerState) {
	s.updateState(func() {
		state = s.state
		state.AcknowledgedJobs = slices.Clone(state.AcknowledgedJobs)
	})
	return state
}

// SendJob returns the line that it has sent to the latest connection.
func (s *LockServer) SendJob(number int) string {
	job := fmt.Sprint("job ", number)
	s.updateState(func() { fmt.Fprintln(s.holder, job) })
	return job
}

// CloseConnection closes the latest connection.
func (s *LockServer) CloseConnection() { s.updateState(func() { s.holder.Close() }) }
