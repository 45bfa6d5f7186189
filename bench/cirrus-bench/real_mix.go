package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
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
	mix      realmix.Mix
	workload *workload.Workload
	cluster  *target.Target // nil with --routers

	serviceCount, earlierWakeCount, deployerCount int
	namePrefix, clusterDirectory                  string
	hostCPUs                                      target.CPURange
	sleepDuration                                 time.Duration
	killsHost                                     bool
}

func newRealMixCommand() *cobra.Command {
	b := &realMixBenchmark{}
	command := &cobra.Command{Use: "real-mix WORKLOAD", Short: "Measure the overhead of waking real apps from disk, under load", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	appNames := flags.StringSlice("apps", nil, "apps to deploy (default: the six of the mix)")
	duration := flags.Duration("duration", 0, "timed part of the run (default: the workload's)")
	flags.IntVar(&b.serviceCount, "services", 0, "number of real services (default: the workload's)")
	flags.IntVar(&b.earlierWakeCount, "earlier-wakes", 12, "wakes of each service, one at a time, before the load starts")
	flags.DurationVar(&b.sleepDuration, "sleep", 0, "time between those wakes and the load")
	flags.IntVar(&b.hostCPUs.Count, "host-cpus", 4, "number of CPUs for the local host and its instances")
	flags.IntVar(&b.hostCPUs.First, "first-host-cpu", 0, "index of the first of those CPUs")
	flags.BoolVar(&b.mix.UsesWarmup, "warmup", false, "deploy with --warmup for each route")
	flags.StringVar(&b.mix.StartMode, "start-mode", "", "deploy with this --start-mode")
	flags.StringVar(&b.mix.Suspend, "suspend", "", "deploy with this --suspend")
	flags.StringVar(&b.mix.BaseImage, "base-image", "", "image with the apps' runtimes, which is published as a base; each app is deployed on it")
	flags.IntVar(&b.mix.FollowUpCount, "follow-ups", 0, "requests to send after each wake; the slowest is reported")
	flags.DurationVar(&b.mix.IdleTimeout, "idle-timeout", time.Second, "idle timeout of the real services")
	flags.StringVar(&b.mix.DatabaseURL, "database-url", os.Getenv("DATABASE_URL"), "PostgreSQL server for half of the services (default: $DATABASE_URL)")
	flags.StringVar(&b.mix.AppsDirectory, "apps-directory", "bin/realapps", "directory that keeps the built apps")
	flags.StringVar(&b.namePrefix, "name-prefix", "", "prefix for the projects' names")
	flags.StringSliceVar(&b.mix.Routers, "routers", nil, "TLS addresses of the configured cluster's routers (default: start a local cluster)")
	flags.StringVar(&b.clusterDirectory, "cluster-directory", "", "new data directory of the local cluster, which is kept (default: a temporary one)")
	flags.BoolVar(&b.mix.HasUnseenRoute, "unseen-route", false, "request each app's last route only in its first wake under load")
	flags.BoolVar(&b.killsHost, "kill-host", false, "kill a host before the load, so that standbys wake its services; use with --dev-arg=--hosts=2")
	flags.IntVar(&b.deployerCount, "deploys", 0, "deploys of further real services that are in progress throughout the load")
	command.MarkFlagsMutuallyExclusive("kill-host", "routers")
	wakeLogPath := flags.String("wake-log", os.DevNull, "file that gets a line of JSON for each wake")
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
		b.mix.Apps = realapps.MixApps
		if len(*appNames) > 0 {
			b.mix.Apps = slices.DeleteFunc(slices.Concat(realapps.MixApps, realapps.OtherApps), func(app realapps.App) bool {
				return !slices.Contains(*appNames, app.Name)
			})
		}
		if len(b.mix.Apps) < len(*appNames) {
			return fmt.Errorf("--apps %q must be among express, nextjs, fastapi, django, java, go, bun, rust and php", *appNames)
		}
		if err := b.mix.BuildApps(ctx); err != nil || *onlyBuilds {
			return err
		}
		wakeLog, err := createWakeLog(&b.mix, *wakeLogPath)
		if err != nil {
			return err
		}
		defer wakeLog.Close()
		if len(b.mix.Routers) == 0 {
			return b.runLocally(ctx)
		}
		api, err := login.Connect()
		if err != nil {
			return err
		}
		return b.runPhases(ctx, api)
	})
}

func (b *realMixBenchmark) runLocally(ctx context.Context) (err error) {
	directory := cmp.Or(b.clusterDirectory, b.getClusterDirectory())
	if b.cluster, err = target.StartPinnedCirrus(ctx, b.cirrusExecutable, directory, b.devArguments, b.hostCPUs); err != nil {
		return err
	}
	defer b.cluster.Stop()
	b.mix.Routers, b.mix.HostDirectories = b.cluster.TLSRouters, b.cluster.HostDirectories
	return b.runPhases(ctx, b.cluster.API)
}

func (b *realMixBenchmark) runPhases(ctx context.Context, api *client.Client) error {
	background := &workload.Workload{Groups: slices.DeleteFunc(slices.Clone(b.workload.Groups), workload.Group.RunsRealApps)}
	if err := deployWorkload(ctx, &load.Deployer{API: api}, background, filepath.Dir(b.testApp)); err != nil {
		return err
	}
	start := time.Now()
	services, err := b.mix.Deploy(ctx, api, b.namePrefix, b.serviceCount+b.deployerCount*len(b.mix.Apps))
	if err != nil {
		return err
	}
	fmt.Printf("deployed %d real services in %.0f s\n", len(services), time.Since(start).Seconds())
	b.mix.Start(services[:b.serviceCount])
	b.runEarlierWakes(ctx)
	if b.killsHost {
		if err := b.cluster.KillFirstHost(); err != nil {
			return err
		}
	}
	fmt.Printf("the load starts in %s\n", b.sleepDuration)
	time.Sleep(b.sleepDuration)

	var deployers sync.WaitGroup
	deployContext, stopDeploys := context.WithCancel(ctx)
	for redeployed := range slices.Chunk(services[b.serviceCount:], len(b.mix.Apps)) {
		deployers.Go(func() { b.mix.Redeploy(deployContext, api, redeployed) })
	}
	b.runLoad(ctx, api)
	stopDeploys()
	deployers.Wait()
	b.mix.WaitUntilDormant()
	return b.mix.Report(os.Stdout)
}

func (b *realMixBenchmark) runEarlierWakes(ctx context.Context) {
	for round := range b.earlierWakeCount {
		readUtilization := b.hostCPUs.MeasureUtilization()
		for index := 0; index < b.serviceCount && ctx.Err() == nil; index++ {
			b.mix.Wake("earlier wakes", ^uint64(round*b.serviceCount+index), time.Now())
		}
		b.mix.WaitUntilDormant()
		if seconds, _ := readUtilization(); b.cluster != nil && round == b.earlierWakeCount-1 {
			fmt.Printf("a wake, its idle time and its release took %.0f ms of the host's CPUs\n", 1000*seconds/float64(b.serviceCount))
		}
	}
}

func (b *realMixBenchmark) runLoad(ctx context.Context, api *client.Client) {
	b.mix.BeginLoad()
	generator := &load.Generator{
		Workload: b.workload, Routers: b.mix.Routers, TLS: target.NewClientTLS(), Domain: target.Domain, Deployer: &load.Deployer{API: api},
		GroupHandlers: map[string]load.Handler{workload.RealGroupName: func(operation workload.Operation, scheduledTime time.Time) {
			b.mix.Wake(operation.Traffic.Name, b.workload.Seed<<32+uint64(operation.Index), scheduledTime)
		}},
	}
	readUtilization := b.hostCPUs.MeasureUtilization()
	report.Summarize(generator.Run(ctx, time.Now())).Print(os.Stdout)
	if _, fraction := readUtilization(); b.cluster != nil {
		fmt.Printf("the host's %d CPUs were %.0f%% busy\n", b.hostCPUs.Count, 100*fraction)
	}
}

// createWakeLog directs mix.WakeLog to a new file, which the caller closes.
func createWakeLog(mix *realmix.Mix, path string) (*os.File, error) {
	file, err := os.Create(path)
	if err == nil {
		mix.WakeLog = slog.New(slog.NewJSONHandler(file, nil))
	}
	return file, err
}
