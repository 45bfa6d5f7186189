package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/target"
)

const (
	wakeIdleTimeout = 10 * time.Millisecond
	// wakeInterval leaves time for the previous instance to be released.
	wakeInterval    = 100 * time.Millisecond
	wakeMemoryBytes = 2 << 30
)

// wakeApp is an app that allocates $HEAP_MB at boot and answers GET /.
type wakeApp struct {
	name, directory string
	command         []string
	heapMegabytes   int
}

func newWakeCommand() *cobra.Command {
	local := &localRun{}
	command := &cobra.Command{Use: "wake", Short: "Compare the wake of each runtime with its cold exec, on an idle local cluster", Args: cobra.NoArgs}
	runtimes := command.Flags().StringSlice("runtimes", []string{"go", "node", "python", "java"}, "runtimes to measure")
	heapSizes := command.Flags().IntSlice("heap-mb", []int{0, 200}, "live heap sizes")
	wakeCount := command.Flags().Int("wakes", 100, "wakes per app")
	execCount := command.Flags().Int("execs", 20, "cold execs per app")
	return local.wrap(command, func(ctx context.Context, _ []string) error {
		cluster, err := local.startCirrus(ctx)
		if err != nil {
			return err
		}
		defer cluster.Stop()
		var allSeries []*report.Series
		for _, runtime := range *runtimes {
			app, err := local.prepareApp(runtime)
			if err != nil {
				return err
			}
			for _, app.heapMegabytes = range *heapSizes {
				app.name = fmt.Sprintf("%s-%dmb", runtime, app.heapMegabytes)
				wakes, err := app.measureWakes(ctx, cluster, *wakeCount)
				if err != nil {
					return fmt.Errorf("%s: %w", app.name, err)
				}
				execs, err := app.measureColdExec(ctx, *execCount)
				if err != nil {
					return fmt.Errorf("%s: %w", app.name, err)
				}
				allSeries = append(allSeries, wakes, execs)
			}
		}
		report.PrintSeries(os.Stdout, allSeries)
		return nil
	})
}

func (l *localRun) prepareApp(runtime string) (wakeApp, error) {
	source := filepath.Join("bench", "runtimes", runtime)
	switch runtime {
	case "go":
		return wakeApp{directory: filepath.Dir(l.getTestApp()), command: []string{"./testapp"}}, nil
	case "node":
		return wakeApp{directory: source, command: []string{"/usr/bin/node", "server.js"}}, nil
	case "python":
		return wakeApp{directory: source, command: []string{"/usr/bin/python3", "server.py"}}, nil
	case "java":
		classes := filepath.Join(l.directory, "java")
		if output, err := exec.Command("javac", "-d", classes, filepath.Join(source, "Server.java")).CombinedOutput(); err != nil {
			return wakeApp{}, fmt.Errorf("javac: %w\n%s", err, output)
		}
		return wakeApp{directory: classes, command: []string{"/usr/bin/java", "Server"}}, nil
	default:
		return wakeApp{}, fmt.Errorf("runtime %q must be go, node, python or java", runtime)
	}
}

func (a wakeApp) measureWakes(ctx context.Context, cluster *target.Target, count int) (*report.Series, error) {
	_, err := cluster.API.DeployDirectory(ctx, a.directory, &cirrusv1.DeployRequest{
		Service:  a.name,
		Command:  a.command,
		Env:      map[string]string{"HEAP_MB": strconv.Itoa(a.heapMegabytes)},
		Settings: &cirrusv1.Settings{IdleTimeout: durationpb.New(wakeIdleTimeout), MemoryBytes: new(int64(wakeMemoryBytes))},
	}, nil)
	if err != nil {
		return nil, err
	}
	series := &report.Series{Name: a.name + ", wake"}
	for len(series.Latencies) < count && ctx.Err() == nil {
		time.Sleep(wakeInterval)
		start := time.Now()
		header, err := target.FetchHead(cluster.Routers[0], a.name+"."+target.Domain)
		if err != nil {
			return nil, err
		}
		if header.Get("Cirrus-Wake") == "true" {
			series.Add(time.Since(start))
		}
	}
	return series, ctx.Err()
}

func (a wakeApp) measureColdExec(ctx context.Context, count int) (*report.Series, error) {
	series := &report.Series{Name: a.name + ", cold exec"}
	for range count {
		latency, err := target.TimeColdExec(ctx, a.directory, a.command, []string{"HEAP_MB=" + strconv.Itoa(a.heapMegabytes)})
		if err != nil {
			return nil, err
		}
		series.Add(latency)
	}
	return series, nil
}
