package syscallvm

import (
	"context"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func startStub(t *testing.T) (*Channel, *exec.Cmd) {
	t.Helper()
	executable, err := OpenExecutable()
	require.NoError(t, err)
	defer executable.Close()
	channel, child, err := NewChannel()
	require.NoError(t, err)
	defer child.Close()
	command := exec.CommandContext(t.Context(), "/proc/self/fd/4")
	command.ExtraFiles = []*os.File{child, executable}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		channel.Close()
		_ = command.Wait()
	})
	return channel, command
}

func TestPayloadFitsItsLayout(t *testing.T) {
	require.LessOrEqual(t, len(generateInterpreter()), SyscallAddress-ReservedStart)
	payload, err := generatePayload()
	require.NoError(t, err)
	require.LessOrEqual(t, len(payload), controlVariable-ReservedStart)
}

func TestDescriptorsAndResultsFlowBetweenPrograms(t *testing.T) {
	channel, _ := startStub(t)
	create := NewProgram()
	ends := create.Buffer(8)
	create.Call("pipe", unix.SYS_PIPE2, ends, 0)
	create.MoveControl(40)
	create.Return(ends.Load(), ends.Add(4).Load())
	descriptors, err := channel.Run(t.Context(), create)
	require.NoError(t, err)
	require.Len(t, descriptors, 2)
	reader := os.NewFile(uintptr(descriptors[0]), "pipe")
	defer reader.Close()
	defer unix.Close(descriptors[1])

	write := NewProgram()
	duplicate := write.CallResult("dup", unix.SYS_DUP, Received(0))
	buffer, loop := write.Buffer(2), write.NewLabel()
	write.Copy(buffer, "ab", 2)
	write.Bind(loop)
	write.CallExpect("write", 2, unix.SYS_WRITE, duplicate, buffer, 2)
	write.DecrementAndJump(write.Words(3), loop)
	write.ReturnBytes(buffer, 2)
	_, err = channel.Run(t.Context(), write, descriptors[1])
	require.NoError(t, err)
	require.Equal(t, "ab", string(channel.Output()))
	content, err := io.ReadAll(io.LimitReader(reader, 6))
	require.NoError(t, err)
	require.Equal(t, "ababab", string(content))
}

func TestFailureNamesTheStep(t *testing.T) {
	for expected, build := range map[string]func(*Program){
		"open it: no such file or directory": func(p *Program) { p.Call("open it", unix.SYS_OPEN, "/missing", 0) },
		"yield: unexpected result 0":         func(p *Program) { p.CallExpect("yield", 1, unix.SYS_SCHED_YIELD) },
		"compare: stale file handle":         func(p *Program) { p.Fail("compare", unix.ESTALE) },
		"unsupported type float64":           func(p *Program) { p.Call("close", unix.SYS_CLOSE, 1.5) },
		"label 0 is not bound":               func(p *Program) { p.Jump(p.NewLabel()) },
		"exceeds the maximum":                func(p *Program) { p.Buffer(maxCommandSize) },
	} {
		channel, _ := startStub(t)
		program := NewProgram()
		program.Try("ignored failure", unix.SYS_CLOSE, 999)
		build(program)
		_, err := channel.Run(t.Context(), program)
		require.ErrorContains(t, err, expected)
	}
}

func TestRunHonorsCancellation(t *testing.T) {
	channel, _ := startStub(t)
	program := NewProgram()
	program.Call("pause", unix.SYS_PAUSE)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := channel.Run(ctx, program)
	require.ErrorIs(t, err, context.Canceled)
}

func TestProgramPassesReplyOnlyIfWaitSeesIt(t *testing.T) {
	for index := range 100 {
		channel, command := startStub(t)
		program := NewProgram()
		program.Reply()
		program.Call("exit", unix.SYS_EXIT_GROUP, 0)
		if index == 0 {
			require.NoError(t, channel.CloseRead())
		}
		require.NoError(t, channel.Start(program))
		go func() { _ = channel.CloseRead() }()
		_, err := channel.Wait(t.Context())
		require.Equal(t, err == nil, command.Wait() == nil, "Wait returned %v", err)
		if index == 0 {
			require.ErrorIs(t, err, ErrClosed)
		}
	}
}

func TestReapUntilPropagatesTheExitStatus(t *testing.T) {
	for script, expected := range map[string]int{
		"exit 7":                          7,
		"kill -TERM $PPID; exec sleep 60": 128 + int(unix.SIGTERM),
	} {
		channel, command := startStub(t)
		program := NewProgram()
		child := program.NewLabel()
		pid := program.Fork(child)
		program.Call("close control", unix.SYS_CLOSE, Control())
		program.ReapUntil(pid)
		program.Bind(child)
		program.Call("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, program.Words(0), 0, 8)
		program.Call("execute", unix.SYS_EXECVE, "/bin/sh", []string{"sh", "-c", script}, []string{})
		require.NoError(t, channel.Start(program))
		_, err := channel.Wait(t.Context())
		require.ErrorIs(t, err, ErrClosed)
		require.Error(t, command.Wait())
		require.Equal(t, expected, command.ProcessState.ExitCode())
	}
}
