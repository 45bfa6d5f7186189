package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/target"
)

// localRun holds the programs and scratch space of a benchmark on this machine.
type localRun struct {
	cirrusExecutable string
	testApp          string
	devArguments     []string
	directory        string
}

// wrap defines the flags of a local benchmark, and makes command call run between set-up and clean-up.
func (l *localRun) wrap(command *cobra.Command, run func(ctx context.Context, arguments []string) error) *cobra.Command {
	command.Flags().StringVar(&l.cirrusExecutable, "cirrus", "", "cirrus executable to measure (default: build the checkout)")
	command.Flags().StringVar(&l.testApp, "testapp", "", "bench/testapp executable, alone in its directory (default: build the checkout)")
	command.Flags().StringArrayVar(&l.devArguments, "dev-arg", nil, "extra argument for cirrus dev, such as --hosts=3; repeatable")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if l.directory, err = os.MkdirTemp("", "cirrus-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(l.directory)
		if l.cirrusExecutable == "" {
			l.cirrusExecutable = filepath.Join(l.directory, "cirrus")
			if err := buildProgram("cmd/cirrus", l.cirrusExecutable); err != nil {
				return err
			}
		}
		if l.testApp == "" {
			l.testApp = filepath.Join(l.directory, "app", "testapp")
			if err := buildProgram("bench/testapp", l.testApp); err != nil {
				return err
			}
		}
		return run(command.Context(), arguments)
	}
	return command
}

func (l *localRun) getClusterDirectory() string { return filepath.Join(l.directory, "cluster") }

func (l *localRun) startCirrus(ctx context.Context) (*target.Target, error) {
	directory := l.getClusterDirectory()
	if err := os.RemoveAll(directory); err != nil {
		return nil, err
	}
	return target.StartCirrus(ctx, l.cirrusExecutable, directory, l.devArguments)
}

func buildProgram(packagePath, executable string) error {
	command := exec.Command("go", "build", "-ldflags=-w", "-o", executable, "cirrus.example/cirrus/"+packagePath)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s (run this command inside the checkout): %w\n%s", packagePath, err, output)
	}
	return nil
}
