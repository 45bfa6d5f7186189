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

	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/bench/realmix"
	"cirrus.example/cirrus/bench/target"
)

// wakeComparison is one run of the compare-wakes command.
type wakeComparison struct {
	localRun
	mix                                                   realmix.Mix
	hostCPUs                                              target.CPURange
	serviceCount, roundCount, earlierWakeCount, burstSize int
	criuExecutable, dataDirectory                         string
	criuConfigs                                           []realmix.CRIUConfig
	includesExec                                          bool
}

func newCompareWakesCommand() *cobra.Command {
	c := &wakeComparison{mix: realmix.Mix{Apps: realapps.MixApps, UsesWarmup: true}}
	command := &cobra.Command{Use: "compare-wakes", Short: "Compare wakes of real apps with CRIU's restores and cold execs", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.IntVar(&c.serviceCount, "services", 42, "number of services, each with its own image")
	flags.IntVar(&c.roundCount, "rounds", 3, "wakes of each service by each system in each case")
	flags.IntVar(&c.earlierWakeCount, "earlier-wakes", 3, "wakes of each service by Cirrus before the first round")
	flags.IntVar(&c.burstSize, "burst", 7, "number of simultaneous wakes in the burst cases")
	flags.DurationVar(&c.mix.IdleTimeout, "idle-timeout", 7*time.Second, "idle timeout; if a pass takes longer, Cirrus stops instances during it")
	flags.IntVar(&c.hostCPUs.Count, "host-cpus", 4, "number of CPUs for the host, CRIU and the apps")
	flags.IntVar(&c.hostCPUs.First, "first-host-cpu", 0, "index of the first of those CPUs")
	flags.StringVar(&c.mix.AppsDirectory, "apps-directory", "bin/realapps", "directory that keeps the built apps")
	flags.StringVar(&c.dataDirectory, "data-directory", "", "new directory for the images, on the filesystem of --apps-directory, which is kept (default: a temporary one)")
	flags.StringVar(&c.criuExecutable, "criu", "criu", "CRIU executable")
	flags.BoolVar(&c.includesExec, "exec", true, "also measure a cold exec")
	configTexts := flags.StringSlice("criu-configs", []string{"eager", "lazy+prefetch", "lz4+prefetch"}, "configurations of CRIU: eager, lazy, lz4, direct or prefetch, or several joined by +")
	wakeLogPath := flags.String("wake-log", os.DevNull, "file that gets a line of JSON for each wake")
	return c.wrap(command, func(ctx context.Context, _ []string) error {
		if min(c.serviceCount, c.roundCount) < 1 || c.burstSize < 2 {
			return fmt.Errorf("--services %d and --rounds %d must be at least 1, and --burst %d at least 2", c.serviceCount, c.roundCount, c.burstSize)
		}
		for _, text := range *configTexts {
			config, err := realmix.ParseCRIUConfig(text)
			if err != nil {
				return fmt.Errorf("--criu-configs: %w", err)
			}
			c.criuConfigs = append(c.criuConfigs, config)
		}
		if err := c.mix.BuildApps(ctx); err != nil {
			return err
		}
		wakeLog, err := createWakeLog(&c.mix, *wakeLogPath)
		if err != nil {
			return err
		}
		defer wakeLog.Close()
		return c.runLocally(ctx)
	})
}

func (c *wakeComparison) runLocally(ctx context.Context) error {
	directory, err := filepath.Abs(cmp.Or(c.dataDirectory, c.directory))
	if err != nil {
		return err
	}
	cluster, err := target.StartPinnedCirrus(ctx, c.cirrusExecutable, filepath.Join(directory, "cluster"), c.devArguments, c.hostCPUs)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	c.mix.Routers, c.mix.HostDirectories = cluster.TLSRouters, cluster.HostDirectories
	services, err := c.mix.Deploy(ctx, cluster.API, "", c.serviceCount)
	if err != nil {
		return err
	}
	c.mix.Start(services)
	peers, err := c.createPeers(ctx, services, filepath.Join(directory, "peers"))
	if err != nil {
		return err
	}
	cirrus := c.mix.NewCirrusSystem()
	for index := range c.earlierWakeCount {
		pass := realmix.Pass{Label: fmt.Sprintf("earlier wake %d", index+1), Seed: ^uint64(index), BatchSize: 1}
		if err := c.mix.RunPass(ctx, cirrus, services, pass); err != nil {
			return err
		}
	}
	if err := c.runRounds(ctx, append(peers, cirrus), services); err != nil {
		return err
	}
	return c.mix.Report(os.Stdout)
}

func (c *wakeComparison) createPeers(ctx context.Context, services []*realmix.Service, directory string) (peers []realmix.System, err error) {
	execSystem, err := c.mix.NewExecSystem(ctx, services, directory, c.hostCPUs)
	if err != nil {
		return nil, err
	}
	if c.includesExec {
		peers = append(peers, execSystem)
	}
	for _, config := range c.criuConfigs {
		system, err := execSystem.NewCRIUSystem(ctx, c.criuExecutable, config)
		if err != nil {
			return nil, err
		}
		peers = append(peers, system)
	}
	return peers, nil
}

// runRounds alternates the systems, and reverses their order after each round.
func (c *wakeComparison) runRounds(ctx context.Context, systems []realmix.System, services []*realmix.Service) error {
	for round := range c.roundCount {
		for _, system := range systems {
			for _, pass := range c.listPasses(round) {
				if err := c.mix.RunPass(ctx, system, services, pass); err != nil {
					return err
				}
			}
		}
		slices.Reverse(systems)
	}
	return nil
}

// listPasses puts each cached pass after a pass from disk with the same routes, which fills the page cache.
func (c *wakeComparison) listPasses(round int) (passes []realmix.Pass) {
	for _, batchSize := range []int{1, c.burstSize} {
		for _, source := range []string{"disk", "cached"} {
			passes = append(passes, realmix.Pass{
				Label: fmt.Sprintf("%s, %d at once", source, batchSize), Round: round + 1,
				Seed: uint64(round)<<32 + uint64(batchSize), BatchSize: batchSize, IsCached: source == "cached",
			})
		}
	}
	return passes
}
