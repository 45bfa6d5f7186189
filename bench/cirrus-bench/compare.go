package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/target"
	"cirrus.example/cirrus/bench/workload"
)

// sampleMargin puts the last reading before the streams close at the end of the schedule.
const sampleMargin = 50 * time.Millisecond

type comparison struct {
	localRun
	workload        *workload.Workload
	peerWorkerCount int
	outputDirectory string
}

func newCompareCommand() *cobra.Command {
	c := &comparison{}
	var targetNames []string
	var roundCount int
	command := &cobra.Command{Use: "compare WORKLOAD", Short: "Run a workload against a local cluster and against peers, in turn", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	flags.StringSliceVar(&targetNames, "targets", []string{"cirrus", "nginx", "nginx-tls", "haproxy", "haproxy-tls", "reverseproxy", "reverseproxy-tls", "exec"}, "systems to measure")
	flags.IntVar(&roundCount, "rounds", 1, "number of times to measure each target")
	flags.IntVar(&c.peerWorkerCount, "peer-workers", 4, "worker processes or threads per peer hop")
	flags.StringVar(&c.outputDirectory, "output-directory", "", "directory for the history of each run")
	return c.wrap(command, func(ctx context.Context, arguments []string) (err error) {
		if c.workload, err = workload.Load(arguments[0]); err != nil {
			return err
		}
		for round := 1; round <= roundCount; round++ {
			for _, name := range targetNames {
				fmt.Printf("\n== %s, round %d ==\n", name, round)
				if err := c.measureTarget(ctx, name, round); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
		}
		return nil
	})
}

func (c *comparison) measureTarget(ctx context.Context, name string, round int) (err error) {
	var system *target.Target
	switch name {
	case "exec":
		return c.measureColdExec(ctx)
	case "cirrus":
		system, err = c.startCirrus(ctx)
	default:
		peer := target.Peer{Name: name, WorkerCount: c.peerWorkerCount, Directory: filepath.Join(c.directory, "peer"), TestApp: c.getTestApp(), Groups: c.workload.Groups}
		system, err = peer.Start(ctx)
	}
	if err != nil {
		return err
	}
	defer system.Stop()
	generator := &load.Generator{Workload: c.workload, Routers: system.Routers, Domain: target.Domain}
	if system.API != nil {
		generator.Deployer = &load.Deployer{API: system.API}
		if err := deployWorkload(ctx, generator.Deployer, c.workload, filepath.Dir(c.getTestApp())); err != nil {
			return err
		}
	}
	records, err := c.runWithUsage(ctx, generator, system)
	if err != nil || c.outputDirectory == "" {
		return err
	}
	if err := os.MkdirAll(c.outputDirectory, 0o755); err != nil {
		return err
	}
	return history.WriteFile(filepath.Join(c.outputDirectory, fmt.Sprintf("%s-%d.jsonl.zst", name, round)), records)
}

func (c *comparison) measureColdExec(ctx context.Context) error {
	const sampleCount = 100
	var allSeries []*report.Series
	for _, group := range c.workload.Groups {
		app := wakeApp{name: group.Name, directory: filepath.Dir(c.getTestApp()), command: []string{"./testapp"}, heapMegabytes: group.HeapMegabytes}
		series, err := app.measureColdExec(ctx, sampleCount)
		if err != nil {
			return err
		}
		allSeries = append(allSeries, series)
	}
	report.PrintSeries(os.Stdout, allSeries)
	return nil
}

// runWithUsage runs the load and prints latency, then the CPU and memory of both hops.
func (c *comparison) runWithUsage(ctx context.Context, generator *load.Generator, system *target.Target) ([]*history.Record, error) {
	type sample struct {
		target.Usage
		time         int64
		messageCount int64
	}
	var idle, first, last sample
	start := time.Now().Add(time.Second)
	var samplers errgroup.Group
	for result, offset := range map[*sample]time.Duration{&idle: -sampleMargin, &first: c.workload.Warmup.Duration, &last: c.workload.GetEnd() - sampleMargin} {
		samplers.Go(func() (err error) {
			select {
			case <-time.After(time.Until(start.Add(offset))):
			case <-ctx.Done():
			}
			result.time, result.messageCount = time.Now().UnixNano(), generator.MessageCount.Load()
			result.Usage, err = system.ReadUsage()
			return err
		})
	}
	records := generator.Run(ctx, start)
	if err := errors.Join(samplers.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	report.Summarize(records).Print(os.Stdout)

	var operationCount, openStreamCount float64
	for _, record := range records {
		if record.StartTime >= first.time && record.StartTime < last.time {
			operationCount++
		}
		if record.MessageCount > 0 && record.FirstByteTime < last.time && record.EndTime > last.time {
			openStreamCount++
		}
	}
	cpuMicroseconds := float64((last.CPUTime - first.CPUTime).Microseconds())
	fmt.Printf("both hops: %.2f cores, %.0f MB", cpuMicroseconds*1e3/float64(last.time-first.time), float64(last.AnonymousBytes)/1e6)
	switch messageCount := float64(last.messageCount - first.messageCount); {
	case operationCount > 0:
		fmt.Printf(", %.1f us CPU per request", cpuMicroseconds/operationCount)
	case messageCount > 0:
		fmt.Printf(", %.1f us CPU per message", cpuMicroseconds/messageCount)
	case openStreamCount > 0:
		fmt.Printf(", %.2f KB per idle stream", float64(last.AnonymousBytes-idle.AnonymousBytes)/1e3/openStreamCount)
	}
	fmt.Println()
	return records, nil
}
