package observe

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/workload"
)

const (
	meanJobInterval = time.Second
	// peerTimeout closes the connections of a machine that has lost power.
	peerTimeout = 4 * time.Second
)

// Session is one connection to a Broker. Times are Unix nanoseconds, or zero if the event has not occurred.
type Session struct {
	ID, Service, Machine string
	Use                  workload.BrokerUse
	// LoginTime is when the broker accepted the login, for BrokerLock with the service's lock.
	StartTime, LoginTime, LastRequestTime, LogoutTime, EndTime int64
	JobCount, AcknowledgedJobCount                             int
	// WrongMessage is the first line that differs from what the app must have sent.
	WrongMessage string
}

// Broker is the server for test apps with BROKER_ADDRESS. Each message is a line "NUMBER VERB SESSION_ID",
// numbered from 1 in each direction, so either side detects a lost or repeated byte.
//
// The app sends "login", whose ID is followed by ",SERVICE,USE", a "request" for each of its own, and "logout" at SIGTERM.
// The broker answers those with "reply". Until the logout it may send "job", which the app answers with "acknowledge".
type Broker struct {
	Address string

	mutex    sync.Mutex // also guards the fields of each Session
	sessions []*Session
	locks    map[string]*semaphore.Weighted
	random   *rand.Rand
}

// StartBroker serves until ctx ends. findMachine returns the name of a client's machine.
func StartBroker(ctx context.Context, ip net.IP, seed uint64, findMachine func(net.IP) string) (*Broker, error) {
	config := net.ListenConfig{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second},
		Control: func(_, _ string, socket syscall.RawConn) (err error) {
			_ = socket.Control(func(descriptor uintptr) { // fails only after Close
				err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(peerTimeout.Milliseconds()))
			})
			return err
		},
	}
	config.SetMultipathTCP(false) // It does not support TCP_USER_TIMEOUT.
	listener, err := config.Listen(ctx, "tcp", net.JoinHostPort(ip.String(), "0"))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	b := &Broker{Address: listener.Addr().String(), locks: map[string]*semaphore.Weighted{}, random: rand.New(rand.NewPCG(seed, 0))}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			session := &Session{Machine: findMachine(connection.RemoteAddr().(*net.TCPAddr).IP), StartTime: time.Now().UnixNano()}
			go (&brokerConnection{broker: b, Session: session, socket: connection}).serveMessages(ctx)
		}
	}()
	return b, nil
}

// ListSessions returns copies of all sessions so far.
func (b *Broker) ListSessions() (sessions []Session) {
	b.runLocked(func() {
		for _, session := range b.sessions {
			sessions = append(sessions, *session)
		}
	})
	return sessions
}

func (b *Broker) runLocked(function func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	function()
}

type brokerConnection struct {
	*Session
	broker    *Broker
	socket    net.Conn
	sentCount int
}

func (c *brokerConnection) serveMessages(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { c.socket.Close() })
	c.broker.runLocked(func() { c.broker.sessions = append(c.broker.sessions, c.Session) })
	defer c.broker.runLocked(func() { c.EndTime = time.Now().UnixNano() })
	for reader, number := bufio.NewReader(c.socket), 1; c.WrongMessage == ""; number++ {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		c.broker.runLocked(func() { c.handleMessageLocked(ctx, number, line) })
	}
}

func (c *brokerConnection) handleMessageLocked(ctx context.Context, number int, line string) {
	login, isLogin := strings.CutPrefix(strings.TrimSpace(line), "1 login ")
	switch fields := strings.Split(login, ","); {
	case number == 1 && isLogin && len(fields) == 3:
		c.ID, c.Service, c.Use = fields[0], fields[1], workload.BrokerUse(fields[2])
		if c.Use != workload.BrokerLock {
			c.acceptLoginLocked()
			return
		}
		if c.broker.locks[c.Service] == nil {
			c.broker.locks[c.Service] = semaphore.NewWeighted(1)
		}
		go c.holdLock(ctx, c.broker.locks[c.Service])
	case line == fmt.Sprintln(number, "request", c.ID):
		if c.LastRequestTime == 0 && c.Use == workload.BrokerQueue {
			go c.publishJobs(ctx)
		}
		c.LastRequestTime = time.Now().UnixNano()
		c.sendMessageLocked("reply")
	case line == fmt.Sprintln(number, "logout", c.ID):
		c.LogoutTime = time.Now().UnixNano()
		c.sendMessageLocked("reply")
	case line == fmt.Sprintln(number, "acknowledge", c.ID):
		c.AcknowledgedJobCount++
	default:
		c.WrongMessage = line
	}
}

func (c *brokerConnection) acceptLoginLocked() {
	c.LoginTime = time.Now().UnixNano()
	c.sendMessageLocked("reply")
}

func (c *brokerConnection) sendMessageLocked(verb string) {
	c.sentCount++
	_, _ = fmt.Fprintln(c.socket, c.sentCount, verb, c.ID) // The next read reports a failure.
}

func (c *brokerConnection) holdLock(ctx context.Context, lock *semaphore.Weighted) {
	if lock.Acquire(ctx, 1) == nil {
		defer lock.Release(1)
		c.broker.runLocked(c.acceptLoginLocked)
		<-ctx.Done()
	}
}

func (c *brokerConnection) publishJobs(ctx context.Context) {
	for ctx.Err() == nil {
		var interval time.Duration
		c.broker.runLocked(func() {
			if c.LogoutTime == 0 && c.EndTime == 0 {
				c.JobCount++
				c.sendMessageLocked("job")
			}
			interval = time.Duration(c.broker.random.ExpFloat64() * float64(meanJobInterval))
		})
		time.Sleep(interval)
	}
}
