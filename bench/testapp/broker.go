package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// brokerAddress names a server of package test/fault/observe, which documents the protocol.
var brokerAddress = os.Getenv("BROKER_ADDRESS")

// brokerSession is the one connection of an instance. The app exits if it fails.
type brokerSession struct {
	id         string
	connection net.Conn
	replies    chan struct{}

	callMutex sync.Mutex
	stepCount int

	writeMutex sync.Mutex
	sentCount  int
}

var getBrokerSession = sync.OnceValue(func() *brokerSession {
	connection, err := net.Dial("tcp", brokerAddress)
	if err != nil {
		log.Fatal(err)
	}
	s := &brokerSession{id: rand.Text(), connection: connection, replies: make(chan struct{})}
	go s.readMessages()
	s.sendMessage("login", fmt.Sprint(s.id, ",", os.Getenv("BROKER_LOGIN")))
	<-s.replies
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	go func() {
		<-signals
		s.runStep("logout")
		os.Exit(0)
	}()
	return s
})

func (s *brokerSession) sendMessage(verb, argument string) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.sentCount++
	if _, err := fmt.Fprintln(s.connection, s.sentCount, verb, argument); err != nil {
		log.Fatal(err)
	}
}

// runStep advances a counter that only this instance has, and waits for the broker's reply to verb.
func (s *brokerSession) runStep(verb string) {
	s.callMutex.Lock()
	defer s.callMutex.Unlock()
	s.stepCount++
	writeEvent("step", fmt.Sprint(s.id, "/", s.stepCount), time.Now())
	s.sendMessage(verb, s.id)
	<-s.replies
}

func (s *brokerSession) readMessages() {
	for reader, number := bufio.NewReader(s.connection), 1; ; number++ {
		switch line, err := reader.ReadString('\n'); {
		case err != nil:
			log.Fatalf("read from the broker at %s: %v", brokerAddress, err)
		case line == fmt.Sprintln(number, "reply", s.id):
			s.replies <- struct{}{}
		case line == fmt.Sprintln(number, "job", s.id):
			s.sendMessage("acknowledge", s.id)
		default:
			writeEvent("wrong_message", s.id, time.Now())
			log.Fatalf("message %d from the broker is %q", number, line)
		}
	}
}
