package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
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

// wakeBenchmark is one run of the wake command.
type wakeBenchmark struct {
	localRun
	wakeCount, execCount int
	warmupCount          int32
	imageStates          []string
	measuresRouting      bool

	cluster   *target.Target
	allSeries []*report.Series
}

func newWakeCommand() *cobra.Command {
	b := &wakeBenchmark{}
	command := &cobra.Command{Use: "wake", Short: "Compare the wake of each runtime with its cold exec, on an idle local cluster", Args: cobra.NoArgs}
	flags := command.Flags()
	runtimes := flags.StringSlice("runtimes", []string{"go", "node", "python", "java"}, "runtimes to measure")
	heapSizes := flags.IntSlice("heap-mb", []int{0, 200}, "live heap sizes")
	flags.IntVar(&b.wakeCount, "wakes", 100, "wakes per app and image state")
	flags.IntVar(&b.execCount, "execs", 20, "cold execs per app")
	flags.Int32Var(&b.warmupCount, "warmup", 0, "warm-up requests before the snapshot")
	flags.StringSliceVar(&b.imageStates, "images", []string{"cached"}, "states of the image before each wake: cached, evicted (from the page cache), all-evicted (with the app's files) or absent (from the host)")
	flags.BoolVar(&b.measuresRouting, "routing", false, "also time an awake app through the router, and directly; the difference is the cost of routing")
	return b.wrap(command, func(ctx context.Context, _ []string) (err error) {
		for _, state := range b.imageStates {
			if imagePreparations[state] == nil {
				return fmt.Errorf("--images %q must be cached, evicted, all-evicted or absent", state)
			}
		}
		if b.cluster, err = b.startCirrus(ctx); err != nil {
			return err
		}
		defer b.cluster.Stop()
		for _, runtime := range *runtimes {
			app, err := b.prepareApp(runtime)
			if err != nil {
				return err
			}
			for _, app.heapMegabytes = range *heapSizes {
				app.name = fmt.Sprintf("%s-%dmb", runtime, app.heapMegabytes)
				if err := b.measureApp(ctx, app); err != nil {
					return fmt.Errorf("%s: %w", app.name, err)
				}
			}
		}
		report.PrintSeries(os.Stdout, b.allSeries)
		return nil
	})
}

func (l *localRun) prepareApp(runtime string) (wakeApp, error) {
	source := filepath.Join("bench", "runtimes", runtime)
	switch runtime {
	case "go":
		return wakeApp{directory: filepath.Dir(l.testApp), command: []string{"./testapp"}}, nil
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

func (a wakeApp) listVariables() []string {
	return []string{"HEAP_MB=" + strconv.Itoa(a.heapMegabytes)}
}

func (b *wakeBenchmark) addSeries(app wakeApp, label string) *report.Series {
	series := &report.Series{Name: app.name + ", " + label}
	b.allSeries = append(b.allSeries, series)
	return series
}

func (b *wakeBenchmark) measureApp(ctx context.Context, app wakeApp) error {
	if err := b.deployApp(ctx, app, wakeIdleTimeout); err != nil {
		return err
	}
	for _, state := range b.imageStates {
		if err := b.measureWakes(ctx, app, state); err != nil {
			return err
		}
	}
	execs, err := app.measureColdExec(ctx, b.execCount)
	if err != nil {
		return err
	}
	b.allSeries = append(b.allSeries, execs)
	if b.measuresRouting {
		return b.measureRouting(ctx, app)
	}
	return nil
}

func (b *wakeBenchmark) deployApp(ctx context.Context, app wakeApp, idleTimeout time.Duration) error {
	settings := &cirrusv1.Settings{IdleTimeout: durationpb.New(idleTimeout), MemoryBytes: new(int64(wakeMemoryBytes)), StartMode: new("clone")}
	if b.warmupCount != 0 {
		settings.Warmup = &cirrusv1.Warmup{Requests: []*cirrusv1.WarmupRequest{{Path: "/", Count: b.warmupCount}}}
	}
	_, err := b.cluster.API.DeployDirectory(ctx, app.directory, &cirrusv1.DeployRequest{
		Service:  app.name,
		Command:  app.command,
		Env:      map[string]string{"HEAP_MB": strconv.Itoa(app.heapMegabytes)},
		Settings: settings,
	}, nil)
	return err
}

// measureWakes adds the latency at the client, and the part of it that the host
// reports in Server-Timing: from its decision to restore until the app runs.
func (b *wakeBenchmark) measureWakes(ctx context.Context, app wakeApp, imageState string) error {
	hostName := app.name + "." + target.Domain
	header, err := target.FetchHead(b.cluster.Routers[0], hostName)
	if err != nil {
		return err
	}
	imagePath, err := findNewestImage(b.getClusterDirectory(), header.Get("Cirrus-Instance"))
	if err != nil {
		return err
	}
	wakes, restores := b.addSeries(app, imageState+", wake"), b.addSeries(app, imageState+", restore alone")
	for len(wakes.Latencies) < b.wakeCount && ctx.Err() == nil {
		time.Sleep(wakeInterval / 2)
		if err := imagePreparations[imageState](imagePath); err != nil {
			return err
		}
		time.Sleep(wakeInterval / 2)
		start := time.Now()
		header, err := target.FetchHead(b.cluster.Routers[0], hostName)
		if err != nil {
			return err
		}
		if header.Get("Cirrus-Wake") == "true" {
			wakes.Add(time.Since(start))
			duration, err := time.ParseDuration(strings.TrimPrefix(header.Get("Server-Timing"), "wake;dur=") + "ms")
			if err != nil {
				return fmt.Errorf("parse Server-Timing: %w", err)
			}
			restores.Add(duration)
		}
	}
	return ctx.Err()
}

func (b *wakeBenchmark) measureRouting(ctx context.Context, app wakeApp) error {
	// The requests are as far apart as the wakes, so they too find sleeping threads and cold caches.
	timeRequests := func(label, address string) error {
		series := b.addSeries(app, label)
		for index := 0; index <= b.wakeCount && ctx.Err() == nil; index++ {
			time.Sleep(wakeInterval)
			start := time.Now()
			if _, err := target.FetchHead(address, app.name+"."+target.Domain); err != nil {
				return err
			}
			if index > 0 { // the first request wakes the service
				series.Add(time.Since(start))
			}
		}
		return ctx.Err()
	}
	if err := b.deployApp(ctx, app, 10*wakeInterval); err != nil {
		return err
	}
	if err := timeRequests("awake, routed", b.cluster.Routers[0]); err != nil {
		return err
	}
	_, err := target.RunPlainApp(ctx, app.directory, app.command, app.listVariables(), func(address string) error {
		return timeRequests("awake, direct", address)
	})
	return err
}

func (a wakeApp) measureColdExec(ctx context.Context, count int) (*report.Series, error) {
	series := &report.Series{Name: a.name + ", cold exec"}
	for range count {
		latency, err := target.TimeColdExec(ctx, a.directory, a.command, a.listVariables())
		if err != nil {
			return nil, err
		}
		series.Add(latency)
	}
	return series, nil
}
