package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
)

const (
	dataFileSize = 25_000
	deployCount  = 3
	queryCount   = 20
)

func newCommandsCommand() *cobra.Command {
	local := &localRun{}
	command := &cobra.Command{Use: "commands", Short: "Time the client commands with a Python app and incompressible files of 25 KB", Args: cobra.NoArgs}
	appSizes := command.Flags().IntSlice("app-mb", []int{1, 500}, "sizes of the app's directory")
	return local.wrap(command, func(ctx context.Context, _ []string) error {
		local.devArguments = append([]string{"--controllers=3", "--hosts=3"}, local.devArguments...)
		cluster, err := local.startCirrus(ctx)
		if err != nil {
			return err
		}
		defer cluster.Stop()
		var allSeries []*report.Series
		for _, megabytes := range *appSizes {
			series, err := local.timeCommands(megabytes)
			if err != nil {
				return err
			}
			allSeries = append(allSeries, series...)
		}
		report.PrintSeries(os.Stdout, allSeries)
		return nil
	})
}

func (l *localRun) timeCommands(megabytes int) (allSeries []*report.Series, err error) {
	cluster, err := clusterfile.Read(l.getClusterDirectory())
	if err != nil {
		return nil, err
	}
	service := fmt.Sprintf("app-%dmb", megabytes)
	directory := filepath.Join(l.directory, service)
	if err := os.CopyFS(directory, os.DirFS("bench/runtimes/python")); err != nil {
		return nil, err
	}
	deploy := []string{"deploy", service, directory, "--", "python3", "server.py"}
	for _, step := range []struct {
		name                       string
		runCount, changedFileCount int
		arguments                  []string
	}{
		{"deploy, every file new", deployCount, megabytes * 1e6 / dataFileSize, deploy},
		{"deploy, one file changed", deployCount, 1, deploy},
		{"deploy, nothing changed", deployCount, 0, deploy},
		{"update", queryCount, 0, []string{"update", service, "--idle-timeout=1s"}},
		{"status", queryCount, 0, []string{"status", service}},
		{"services", queryCount, 0, []string{"services"}},
		{"logs", queryCount, 0, []string{"logs", service}},
	} {
		series := &report.Series{Name: service + ", " + step.name}
		for range step.runCount {
			if err := writeRandomFiles(directory, step.changedFileCount); err != nil {
				return nil, err
			}
			command := exec.Command(l.cirrusExecutable, step.arguments...)
			command.Env = []string{"CIRRUS_API_URL=" + cluster.APIURL, "CIRRUS_TOKEN=" + cluster.Token}
			start := time.Now()
			if output, err := command.CombinedOutput(); err != nil {
				return nil, fmt.Errorf("%s: %w\n%s", series.Name, err, output)
			}
			series.Add(time.Since(start))
		}
		allSeries = append(allSeries, series)
	}
	return allSeries, nil
}

func writeRandomFiles(directory string, count int) error {
	content := make([]byte, dataFileSize)
	for index := range count {
		rand.Read(content)
		if err := os.WriteFile(filepath.Join(directory, strconv.Itoa(index)), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
