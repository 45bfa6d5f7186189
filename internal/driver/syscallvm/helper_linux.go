package syscallvm

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// restartInterval separates the attempts to replace a killed helper.
const restartInterval = time.Second

// Helper is a stub that is a child of this process, and has no standard streams.
type Helper struct {
	Process *os.Process
	Channel *Channel
}

// StartHelper starts a helper with the process name name.
func StartHelper(name string, attributes *syscall.SysProcAttr) (*Helper, error) {
	executable, err := OpenExecutable()
	if err != nil {
		return nil, err
	}
	defer executable.Close()
	channel, childEnd, err := NewChannel()
	if err != nil {
		return nil, err
	}
	process, err := os.StartProcess("/proc/self/fd/4", []string{name}, &os.ProcAttr{
		Env: []string{}, Files: []*os.File{nil, nil, nil, childEnd, executable}, Sys: attributes,
	})
	childEnd.Close()
	if err != nil {
		channel.Close()
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	helper, program := &Helper{process, channel}, NewProgram()
	program.Call("set the process name", unix.SYS_PRCTL, unix.PR_SET_NAME, name)
	program.Call("close inherited descriptors", unix.SYS_CLOSE_RANGE, ControlDescriptor+1, ^uint32(0), 0)
	if _, err := channel.Run(context.Background(), program); err != nil {
		helper.Kill()
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return helper, nil
}

// RunFinalProgram sends program as in Channel.Start, waits for its reply and closes the channel. After an error the helper is dead.
func (h *Helper) RunFinalProgram(program *Program, descriptors ...int) error {
	defer h.Channel.Close()
	err := h.Channel.Start(program, descriptors...)
	if err == nil {
		_, err = h.Channel.Wait(context.Background())
	}
	if err != nil {
		h.Kill()
	}
	return err
}

// Kill returns when the helper has exited.
func (h *Helper) Kill() {
	_ = h.Process.Kill()    // fails only if it has exited
	_, _ = h.Process.Wait() // The status has no information.
	h.Channel.Close()
}

// Supervise replaces helper with a result of start whenever another process kills it. The end
// of ctx sends it stopSignal. Supervise returns after that signal or an ordinary exit has ended it.
func Supervise(ctx context.Context, helper *Helper, stopSignal syscall.Signal, start func() (*Helper, error)) {
	for {
		process := helper.Process
		cancelSignal := context.AfterFunc(ctx, func() { _ = process.Signal(stopSignal) }) // fails only if it has exited
		state, err := process.Wait()
		isStopping := !cancelSignal()
		if err != nil || state.Exited() || isStopping && state.Sys().(syscall.WaitStatus).Signal() == stopSignal {
			return
		}
		for helper, err = start(); err != nil; helper, err = start() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(restartInterval):
			}
		}
	}
}
