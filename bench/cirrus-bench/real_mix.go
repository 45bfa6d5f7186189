package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/bench/realmix"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/target"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/login"
)

// realMixBenchmark is one run of the real-mix command.
type realMixBenchmark struct {
	localRun
	mix                                          realmix.Mix
	workload                                     *workload.Workload
	serviceCount, earlierWakeCount, hostCPUCount int
	firstHostCPU                                 int
	sleepDuration                                time.Duration
}

func newRealMixCommand() *cobra.Command {
	b := &realMixBenchmark{}
	command := &cobra.Command{Use: "real-mix WORKLOAD", Short: "Measure the overhead of waking real apps from disk, under load", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	appNames := flags.StringSlice("apps", nil, "apps to deploy (default: all six)")
	duration := flags.Duration("duration", 0, "timed part of the run (default: the workload's)")
	flags.IntVar(&b.serviceCount, "services", 0, "number of real services (default: the workload's)")
	flags.IntVar(&b.earlierWakeCount, "earlier-wakes", 12, "wakes of each service, one at a time, before the load starts")
	flags.DurationVar(&b.sleepDuration, "sleep", 0, "time between those wakes and the load")
	flags.IntVar(&b.hostCPUCount, "host-cpus", 4, "number of CPUs for the local host and its instances")
	flags.IntVar(&b.firstHostCPU, "first-host-cpu", 0, "index of the first of those CPUs")
	flags.BoolVar(&b.mix.UsesWarmup, "warmup", false, "deploy with --warmup for each route")
	flags.StringVar(&b.mix.StartMode, "start-mode", "", "deploy with this --start-mode")
	flags.StringVar(&b.mix.Suspend, "suspend", "", "deploy with this --suspend")
	flags.IntVar(&b.mix.FollowUpCount, "follow-ups", 0, "requests to send after each wake; the slowest is reported")
	flags.DurationVar(&b.mix.IdleTimeout, "idle-timeout", time.Second, "idle timeout of the real services")
	flags.StringVar(&b.mix.DatabaseURL, "database-url", os.Getenv("DATABASE_URL"), "PostgreSQL server for half of the services (default: $DATABASE_URL)")
	flags.StringVar(&b.mix.AppsDirectory, "apps-directory", "bin/realapps", "directory that keeps the built apps")
	flags.StringVar(&b.mix.NamePrefix, "name-prefix", "", "prefix for the projects' names")
	flags.StringSliceVar(&b.mix.Routers, "routers", nil, "TLS addresses of the configured cluster's routers (default: start a local cluster)")
	onlyBuilds := flags.Bool("only-build", false, "build the apps and exit")
	return b.wrap(command, func(ctx context.Context, arguments []string) (err error) {
		if b.workload, err = workload.Load(arguments[0]); err != nil {
			return err
		}
		groupIndex := slices.IndexFunc(b.workload.Groups, workload.Group.RunsRealApps)
		if groupIndex < 0 {
			return fmt.Errorf("%s has no group named %q", arguments[0], workload.RealGroupName)
		}
		b.serviceCount = cmp.Or(b.serviceCount, b.workload.Groups[groupIndex].Count)
		b.workload.Duration.Duration = cmp.Or(*duration, b.workload.Duration.Duration)
		b.mix.Apps = slices.DeleteFunc(slices.Clone(realapps.MixApps), func(app realapps.App) bool {
			return len(*appNames) > 0 && !slices.Contains(*appNames, app.Name)
		})
		if len(b.mix.Apps) < len(*appNames) {
			return fmt.Errorf("--apps %q must be among express, nextjs, fastapi, django, java and go", *appNames)
		}
		if err := b.mix.BuildApps(ctx); err != nil || *onlyBuilds {
			return err
		}
		if len(b.mix.Routers) == 0 {
			return b.runLocally(ctx)
		}
		api, err := login.Connect()
		if err != nil {
			return err
		}
		if err := b.deployServices(ctx, api); err != nil {
			return err
		}
		return b.measureWakes(ctx, api, nil)
	})
}

// runLocally deploys on all CPUs, and then restarts the cluster with the host on its own few.
func (b *realMixBenchmark) runLocally(ctx context.Context) error {
	cluster, err := b.startCirrus(ctx)
	if err != nil {
		return err
	}
	err = b.deployServices(ctx, cluster.API)
	cluster.Stop()
	if err != nil {
		return err
	}
	hostCPUs := target.CPURange{First: b.firstHostCPU, Count: b.hostCPUCount}
	if cluster, err = target.StartPinnedCirrus(ctx, b.cirrusExecutable, b.getClusterDirectory(), b.devArguments, hostCPUs); err != nil {
		return err
	}
	defer cluster.Stop()
	b.mix.Routers, b.mix.HostDirectories = cluster.TLSRouters, cluster.HostDirectories
	return b.measureWakes(ctx, cluster.API, &hostCPUs)
}

func (b *realMixBenchmark) deployServices(ctx context.Context, api *client.Client) error {
	background := &workload.Workload{Groups: slices.DeleteFunc(slices.Clone(b.workload.Groups), workload.Group.RunsRealApps)}
	if err := deployWorkload(ctx, &load.Deployer{API: api}, background, filepath.Dir(b.testApp)); err != nil {
		return err
	}
	start := time.Now()
	if err := b.mix.Deploy(ctx, api, b.serviceCount); err != nil {
		return err
	}
	fmt.Printf("deployed %d real services in %.0f s\n", b.serviceCount, time.Since(start).Seconds())
	return nil
}

// measureWakes reports the utilization of hostCPUs unless it is nil.
func (b *realMixBenchmark) measureWakes(ctx context.Context, api *client.Client, hostCPUs *target.CPURange) error {
	b.mix.Start()
	label := "first wake without load"
	for round := range b.earlierWakeCount {
		for index := 0; index < b.serviceCount && ctx.Err() == nil; index++ {
			b.mix.Wake(label, ^uint64(round*b.serviceCount+index), time.Now())
		}
		b.mix.WaitUntilDormant()
		label = "later wakes without load"
	}
	time.Sleep(b.sleepDuration)

	generator := &load.Generator{
		Workload: b.workload, Routers: b.mix.Routers, TLS: target.NewClientTLS(), Domain: target.Domain, Deployer: &load.Deployer{API: api},
		GroupHandlers: map[string]load.Handler{workload.RealGroupName: func(operation workload.Operation, scheduledTime time.Time) {
			b.mix.Wake(operation.Traffic.Name, b.workload.Seed<<32+uint64(operation.Index), scheduledTime)
		}},
	}
	if hostCPUs != nil {
		readUtilization := hostCPUs.MeasureUtilization()
		defer func() { fmt.Printf("the host's %d CPUs were %.0f%% busy\n", hostCPUs.Count, 100*readUtilization()) }()
	}
	report.Summarize(generator.Run(ctx, time.Now())).Print(os.Stdout)
	b.mix.WaitUntilDormant()
	return b.mix.Report(os.Stdout)
}
