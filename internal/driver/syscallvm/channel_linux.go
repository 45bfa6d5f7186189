package syscallvm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The first byte of a message from the stub. A failure record has no such byte,
// and is identified by its size.
const (
	messageReply       = 1
	messageDescriptors = 2
	messageOutput      = 3

	outputHeaderSize = failureRecordSize + 1
	maxOutputSize    = 256
)

// ErrClosed means that every process has closed the stub's end of a Channel,
// by close, execve or exit.
var ErrClosed = errors.New("the stub closed its control socket")

// Channel is the host's end of the control socket of one stub. One goroutine
// uses it at a time; Close may be called concurrently.
type Channel struct {
	file   *os.File
	socket syscall.RawConn
	// A failure belongs to the first program of Send that has not replied, or
	// else to the last program sent.
	unanswered []*Program
	current    *Program
	output     []byte
}

// NewChannel returns a channel and the end to pass to the stub at
// ControlDescriptor. The caller closes child once the stub has started.
func NewChannel() (channel *Channel, child *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("create stub control socket: %w", err)
	}
	err = unix.SetNonblock(pair[0], true)
	channel = &Channel{file: os.NewFile(uintptr(pair[0]), "stub control socket")}
	child = os.NewFile(uintptr(pair[1]), "stub control socket")
	if err == nil {
		channel.socket, err = channel.file.SyscallConn()
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("configure stub control socket: %w", err), channel.Close(), child.Close())
	}
	return channel, child, nil
}

// Close closes the channel. A stub that is waiting for a command exits.
func (c *Channel) Close() error { return c.file.Close() }

// CloseRead decides the race between a timeout and a reply, and may be called
// concurrently with Wait. Either the reply is already queued and Wait returns it,
// or Wait returns ErrClosed and the program exits when it executes Reply.
func (c *Channel) CloseRead() (err error) {
	controlErr := c.socket.Control(func(socket uintptr) { err = unix.Shutdown(int(socket), unix.SHUT_RD) })
	return errors.Join(controlErr, err)
}

// Run executes program, which it does not modify, with copies of descriptors as
// Received(0), Received(1) and so on. It returns the descriptors that the
// program passed to Return. A failed instruction yields a *StepError.
func (c *Channel) Run(ctx context.Context, program *Program, descriptors ...int) ([]int, error) {
	if err := c.Send(program, descriptors...); err != nil {
		return nil, err
	}
	return c.Wait(ctx)
}

// Send is the first half of Run, and Wait is the second. Further programs may be
// sent between the two; each has its own Wait.
func (c *Channel) Send(program *Program, descriptors ...int) error {
	program = program.Clone()
	program.Reply()
	program.Serve()
	err := c.Start(program, descriptors...)
	if err == nil {
		c.unanswered = append(c.unanswered, program)
	}
	return err
}

// Fork sends a program from NewForkProgram, and returns the child's channel
// without waiting. If the fork fails, that channel yields ErrClosed.
func (c *Channel) Fork(program *Program) (*Channel, error) {
	child, childEnd, err := NewChannel()
	if err != nil {
		return nil, err
	}
	defer childEnd.Close()
	child.current = program
	if err := c.Start(program, int(childEnd.Fd())); err != nil {
		child.Close()
		return nil, err
	}
	return child, nil
}

// Output returns what the last Wait received from ReturnBytes, concatenated.
func (c *Channel) Output() []byte { return c.output }

// Start sends the stub's final program, in which every path must end in execve,
// exit, ReapUntil or SignalReturn.
func (c *Channel) Start(program *Program, descriptors ...int) error {
	code, err := program.Assemble(commandAddress)
	if err != nil {
		return err
	}
	if len(code) > maxCommandSize || len(descriptors) > MaxDescriptors {
		return fmt.Errorf("stub program with %d bytes and %d descriptors exceeds the maximum of %d bytes and %d descriptors",
			len(code), len(descriptors), maxCommandSize, MaxDescriptors)
	}
	var rights []byte
	if len(descriptors) > 0 {
		rights = unix.UnixRights(descriptors...)
	}
	c.current = program
	pollErr := c.socket.Write(func(socket uintptr) bool {
		err = unix.Sendmsg(int(socket), code, rights, nil, unix.MSG_NOSIGNAL)
		return !errors.Is(err, unix.EAGAIN)
	})
	if errors.Is(err, unix.EPIPE) {
		return ErrClosed
	}
	if err = errors.Join(pollErr, err); err != nil {
		return fmt.Errorf("send stub program: %w", err)
	}
	return nil
}

// Wait blocks until the program executes Reply, and returns the descriptors that
// it passed to Return. Otherwise the error is a *StepError, ErrClosed or the
// cause of ctx; the channel is then unusable.
func (c *Channel) Wait(ctx context.Context) (descriptors []int, err error) {
	stop := context.AfterFunc(ctx, func() { _ = c.file.SetReadDeadline(time.Unix(1, 0)) })
	defer stop()
	c.output = nil
	for replied := false; !replied && err == nil; {
		if replied, err = c.receiveMessage(&descriptors); errors.Is(err, ErrClosed) {
			// The kernel checks the queue before the shutdown flag, so a message
			// may have arrived between the two.
			replied, err = c.receiveMessage(&descriptors)
		}
	}
	if len(c.unanswered) > 0 {
		c.unanswered = slices.Delete(c.unanswered, 0, 1)
	}
	if err == nil {
		return descriptors, nil
	}
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("wait for the stub: %w", errors.Join(err, context.Cause(ctx)))
	}
	return nil, err
}

func (c *Channel) receiveMessage(descriptors *[]int) (replied bool, err error) {
	var (
		message          [outputHeaderSize + maxOutputSize]byte
		rights           [cmsgHeaderSize + 4*MaxDescriptors]byte
		size, rightsSize int
		flags            int
	)
	if pollErr := c.socket.Read(func(socket uintptr) bool {
		size, rightsSize, flags, _, err = unix.Recvmsg(int(socket), message[:], rights[:], unix.MSG_CMSG_CLOEXEC)
		return !errors.Is(err, unix.EAGAIN)
	}); pollErr != nil {
		return false, pollErr
	}
	if errors.Is(err, unix.ECONNRESET) || err == nil && size == 0 {
		return false, ErrClosed
	}
	if err != nil {
		return false, fmt.Errorf("receive from the stub: %w", err)
	}
	// The kernel wrote the control messages, so they parse.
	controlMessages, _ := unix.ParseSocketControlMessage(rights[:rightsSize])
	for index := range controlMessages {
		received, _ := unix.ParseUnixRights(&controlMessages[index])
		*descriptors = append(*descriptors, received...)
	}
	if flags&unix.MSG_CTRUNC != 0 {
		return false, fmt.Errorf("receive descriptors from the stub: %w", unix.EMFILE)
	}
	if size == failureRecordSize {
		failure := &StepError{
			Address: binary.LittleEndian.Uint64(message[:]),
			Result:  int64(binary.LittleEndian.Uint64(message[8:])),
		}
		if len(c.unanswered) > 0 {
			c.unanswered[0].DescribeError(failure, commandAddress)
		} else if c.current != nil {
			c.current.DescribeError(failure, commandAddress)
		}
		return false, failure
	}
	if message[0] == messageOutput && size >= outputHeaderSize {
		c.output = append(c.output, message[outputHeaderSize:size]...)
	}
	return message[0] == messageReply, nil
}
