//go:build linux

package sandbox

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

var (
	// ErrInvalidCommand means that the app's command could not be executed. The errors below are two of its causes.
	ErrInvalidCommand = errors.New("cannot execute the command")
	// ErrCommandNotFound is ENOENT.
	ErrCommandNotFound = errors.New("it, or an interpreter that it needs, does not exist")
	// ErrCommandFormat is ENOEXEC.
	ErrCommandFormat = errors.New("it is neither a linux/amd64 executable nor a script with a #! line")
)

const stepEnterWorkingDirectory = "enter the image's working directory"

// Boot executes command. A command name without a slash is looked up in the PATH of environment.
func (s *Sandbox) Boot(ctx context.Context, command, environment []string) error {
	s.assignEgress()
	program := syscallvm.NewProgram()
	if s.target != nil { // StartByBoot: init has already forked the app's root process
		s.scheduleCPUWeightReset(0)
		restore.AddExecutePreparation(program)
	} else {
		plan.AddRootFork(program)
	}
	if root := s.spec.Root.Image; root != nil {
		program.Call(stepEnterWorkingDirectory, unix.SYS_CHDIR, root.WorkingDirectory)
		if !slices.ContainsFunc(environment, func(variable string) bool { return strings.HasPrefix(variable, "HOSTNAME=") }) {
			environment = append(slices.Clip(environment), "HOSTNAME="+s.hostnames.Own)
		}
	}
	if s.IDs() != 0 {
		addBecomeImageUser(program, s.spec.Root.Image.Process)
	} else {
		userns.AddDropRootCapabilities(program)
		userns.AddSetCapabilities(program, userns.Capabilities{})
	}
	program.Call("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, program.Words(0), 0, 8)
	addExecute(program, command, environment)

	if err := s.channel.Start(program); errors.Is(err, syscallvm.ErrClosed) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w %q: its arguments and environment are too large: %w", ErrInvalidCommand, command[0], err)
	}
	_, err := s.channel.Wait(ctx)
	var failure *syscallvm.StepError
	switch {
	case errors.Is(err, syscallvm.ErrClosed):
		return nil // execve closed the last copy of the control socket
	case !errors.As(err, &failure):
		return err
	case strings.Contains(err.Error(), stepEnterWorkingDirectory):
		return fmt.Errorf("%w %q in %q: %w", ErrInvalidCommand, command[0], s.spec.Root.Image.WorkingDirectory, err)
	case errors.Is(err, unix.ENOENT):
		return fmt.Errorf("%w %q: %w", ErrInvalidCommand, command[0], ErrCommandNotFound)
	case errors.Is(err, unix.EACCES):
		return fmt.Errorf("%w %q: it is not an executable file (run chmod +x)", ErrInvalidCommand, command[0])
	case errors.Is(err, unix.ENOEXEC):
		return fmt.Errorf("%w %q: %w", ErrInvalidCommand, command[0], ErrCommandFormat)
	}
	return fmt.Errorf("%w %q: %w", ErrInvalidCommand, command[0], err)
}

// addExecute skips a match that is not executable, as execvp does, and reports it only if no other follows.
func addExecute(program *syscallvm.Program, command, environment []string) {
	arguments, variables := addStringArray(program, command), addStringArray(program, environment)
	for _, skipsDenied := range []bool{true, false} {
		for _, path := range ListCandidatePaths(command[0], environment) {
			next := program.NewLabel()
			program.JumpIfNotEqual(program.Try("test a path", unix.SYS_ACCESS, path, unix.F_OK), 0, next)
			if skipsDenied {
				program.JumpIfEqual(program.Try("execve", unix.SYS_EXECVE, path, arguments, variables), -int(unix.EACCES), next)
			}
			program.Call("execve", unix.SYS_EXECVE, path, arguments, variables)
			program.Bind(next)
		}
	}
	program.Fail("find the command", unix.ENOENT)
}

func addStringArray(program *syscallvm.Program, values []string) syscallvm.Value {
	fields := make([]any, 0, len(values)+1)
	for _, value := range values {
		fields = append(fields, value)
	}
	return program.Words(append(fields, 0)...)
}

// ListCandidatePaths returns the paths at which Boot looks for the command name, in order.
func ListCandidatePaths(name string, environment []string) (paths []string) {
	if strings.Contains(name, "/") {
		return []string{name}
	}
	for _, variable := range environment {
		if searchPath, found := strings.CutPrefix(variable, "PATH="); found {
			for _, directory := range filepath.SplitList(searchPath) {
				paths = append(paths, filepath.Join(directory, name))
			}
		}
	}
	return paths
}
