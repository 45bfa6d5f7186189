package main

import (
	"cmp"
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

type comparison struct {
	localRun
	workload        *workload.Workload
	peerWorkerCount int
	usesClientTLS   bool
	outputDirectory string
}

func newCompareCommand() *cobra.Command {
	c := &comparison{}
	var targetNames []string
	var roundCount int
	var duration time.Duration
	command := &cobra.Command{Use: "compare WORKLOAD", Short: "Run a workload against a local cluster and against peers, in turn", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	flags.StringSliceVar(&targetNames, "targets", []string{"cirrus", "nginx", "nginx-tls", "haproxy", "haproxy-tls", "reverseproxy", "reverseproxy-tls", "exec"}, "systems to measure")
	flags.IntVar(&roundCount, "rounds", 1, "number of times to measure each target")
	flags.IntVar(&c.peerWorkerCount, "peer-workers", 4, "worker processes or threads per peer hop; reverseproxy gets twice as many")
	flags.DurationVar(&duration, "duration", 0, "timed part of each run (default: the workload's)")
	flags.BoolVar(&c.usesClientTLS, "client-tls", false, "connect to the first hop with TLS 1.3")
	flags.StringVar(&c.outputDirectory, "output-directory", "", "directory for the history of each run")
	return c.wrap(command, func(ctx context.Context, arguments []string) (err error) {
		if c.workload, err = workload.Load(arguments[0]); err != nil {
			return err
		}
		if c.workload.Duration.Duration = cmp.Or(duration, c.workload.Duration.Duration); c.workload.Duration.Duration < time.Second {
			return fmt.Errorf("duration %v is below the minimum of 1s", c.workload.Duration)
		}
		if hasOnlyIdleStreams(c.workload) && os.Getenv("GOGC") == "" {
			// A busy node raises GOGC up to a fixed amount of memory per CPU, which would be charged to the streams.
			c.workload.Description += " GOGC=100."
			if err := os.Setenv("GOGC", "100"); err != nil {
				return err
			}
		}
		return c.measureTargets(ctx, targetNames, roundCount)
	})
}

// measureTargets continues after a target fails, and ends with the table of all runs.
func (c *comparison) measureTargets(ctx context.Context, targetNames []string, roundCount int) (err error) {
	var results []*runResult
	for index := 0; index < roundCount*len(targetNames) && ctx.Err() == nil; index++ {
		result, round := &runResult{targetName: targetNames[index%len(targetNames)]}, 1+index/len(targetNames)
		fmt.Printf("\n== %s, round %d ==\n", result.targetName, round)
		if runErr := c.measureTarget(ctx, result, round); runErr != nil {
			err = errors.Join(err, fmt.Errorf("%s, round %d: %w", result.targetName, round, runErr))
		}
		results = append(results, result)
	}
	fmt.Printf("\n== %s ==\n", c.workload.Description)
	printResults(os.Stdout, results)
	return cmp.Or(err, ctx.Err())
}

func (c *comparison) measureTarget(ctx context.Context, result *runResult, round int) (err error) {
	var system *target.Target
	generator := &load.Generator{Workload: c.workload, Domain: target.Domain}
	switch result.targetName {
	case "exec":
		return c.measureColdExec(ctx, result)
	case "cirrus":
		generator.Deployer = &load.Deployer{}
		system, err = c.startDeployedCirrus(ctx, generator.Deployer)
	default:
		system, err = target.Peer{
			Name: result.targetName, WorkerCount: c.peerWorkerCount, UsesClientTLS: c.usesClientTLS,
			Directory: filepath.Join(c.directory, "peer"), TestApp: c.testApp, Workload: c.workload,
		}.Start(ctx)
	}
	if err != nil {
		return err
	}
	defer system.Stop()
	if generator.Routers = system.Routers; c.usesClientTLS {
		generator.Routers, generator.TLS = system.TLSRouters, target.NewClientTLS()
	}
	records, err := c.runLoad(ctx, generator, system, result)
	if err != nil || c.outputDirectory == "" {
		return err
	}
	if err := os.MkdirAll(c.outputDirectory, 0o755); err != nil {
		return err
	}
	return history.WriteFile(filepath.Join(c.outputDirectory, fmt.Sprintf("%s-%d.jsonl.zst", result.targetName, round)), records)
}

// startDeployedCirrus returns a cluster with the workload's services, and connects deployer to it.
func (c *comparison) startDeployedCirrus(ctx context.Context, deployer *load.Deployer) (*target.Target, error) {
	system, err := c.startCirrus(ctx)
	if err != nil {
		return nil, err
	}
	deployer.API = system.API
	if err := deployWorkload(ctx, deployer, c.workload, filepath.Dir(c.testApp)); err != nil {
		system.Stop()
		return nil, err
	}
	if !hasOnlyIdleStreams(c.workload) {
		return system, nil
	}
	// A deploy leaves the host more free heap than all the streams need, so they would seem to cost nothing.
	system.Stop()
	return target.StartCirrus(ctx, c.cirrusExecutable, c.getClusterDirectory(), c.devArguments)
}

func (c *comparison) measureColdExec(ctx context.Context, result *runResult) error {
	const sampleCount = 100
	var allSeries []*report.Series
	for _, group := range c.workload.Groups {
		app := wakeApp{name: group.Name, directory: filepath.Dir(c.testApp), command: []string{"./testapp"}, heapMegabytes: group.HeapMegabytes}
		series, err := app.measureColdExec(ctx, sampleCount)
		if err != nil {
			return err
		}
		allSeries = append(allSeries, series)
	}
	report.PrintSeries(os.Stdout, allSeries)
	result.addLatency("cold", allSeries)
	return nil
}

// runLoad runs the schedule, prints its latencies and fills result.
func (c *comparison) runLoad(ctx context.Context, generator *load.Generator, system *target.Target, result *runResult) ([]*history.Record, error) {
	start := time.Now().Add(time.Second)
	var samples []usageSample
	var sampler errgroup.Group
	sampler.Go(func() (err error) {
		samples, err = sampleUsage(ctx, generator, system, start)
		return err
	})
	records := generator.Run(ctx, start)
	if err := errors.Join(sampler.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	summary := report.Summarize(records)
	summary.Print(os.Stdout)
	result.addSummary(summary)
	result.addUsage(samples, c.workload, records)
	return records, nil
}
