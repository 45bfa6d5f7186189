package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/observe"
	"cirrus.example/cirrus/test/fault/promise"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify WORKLOAD HISTORY...", Short: "Check the histories of all clients of a run", Args: cobra.MinimumNArgs(2)}
	var evidence promise.Evidence
	observationPatterns := command.Flags().StringArray("observations", nil, "glob `pattern` of files from the record command; repeatable")
	faultPatterns := command.Flags().StringArray("faults", nil, "JSON `file` with the list of injected faults; repeatable")
	command.Flags().DurationVar(&evidence.ClockSkew, "clock-skew", 100*time.Millisecond, "largest difference between two machines' clocks")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		description, err := workload.Load(arguments[0])
		if err != nil {
			return err
		}
		evidence.Groups = description.Groups
		if err := errors.Join(
			appendFiles(&evidence.Records, arguments[1:], history.ReadFile),
			appendFiles(&evidence.Observations, *observationPatterns, observe.ReadLog),
			appendFiles(&evidence.Faults, *faultPatterns, readFaults),
		); err != nil {
			return err
		}
		report, err := promise.Check(evidence)
		if err != nil {
			return err
		}
		fmt.Print(report)
		if len(report.ViolationCounts) > 0 {
			return errors.New("a promise was violated")
		}
		return nil
	}
	return command
}

func appendFiles[T any](items *[]T, patterns []string, readFile func(path string) ([]T, error)) error {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(pattern)
		if len(paths) == 0 {
			return fmt.Errorf("no file matches %q", pattern)
		}
		part, err := history.ReadFiles(paths, readFile)
		if err != nil {
			return err
		}
		*items = append(*items, part...)
	}
	return nil
}

func readFaults(path string) (faults []promise.Fault, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&faults); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for index, fault := range faults {
		if fault.Start.IsZero() {
			return nil, fmt.Errorf("%s: fault %d has no start", path, index+1)
		}
	}
	return faults, nil
}
