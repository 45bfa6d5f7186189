package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/cli/login"
)

func newDeployCommand() *cobra.Command {
	deployer := &load.Deployer{}
	command := &cobra.Command{
		Use:   "deploy WORKLOAD APP_DIR",
		Short: "Deploy a workload's services to the configured cluster; APP_DIR contains ./testapp",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := workload.Load(arguments[0])
			if err != nil {
				return err
			}
			if deployer.API, err = login.Connect(); err != nil {
				return err
			}
			return deployWorkload(command.Context(), deployer, description, arguments[1])
		},
	}
	addPartFlags(command, &deployer.PartIndex, &deployer.PartCount)
	return command
}

func addPartFlags(command *cobra.Command, partIndex, partCount *int) {
	command.Flags().IntVar(partIndex, "part", 0, "index of this process, from 0")
	command.Flags().IntVar(partCount, "parts", 1, "number of processes that share the workload")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *partIndex < 0 || *partIndex >= *partCount {
			return fmt.Errorf("--part %d must be at least 0 and below --parts %d", *partIndex, *partCount)
		}
		return nil
	}
}

func deployWorkload(ctx context.Context, deployer *load.Deployer, description *workload.Workload, appDirectory string) (err error) {
	start := time.Now()
	if deployer.ArtifactDigest, err = deployer.API.UploadDirectory(ctx, "", appDirectory, nil); err != nil {
		return err
	}
	if err := deployer.DeployAll(ctx, description.Groups); err != nil {
		return err
	}
	serviceCount, imageCount := 0, 0
	for _, group := range description.Groups {
		serviceCount, imageCount = serviceCount+group.Count, imageCount+group.Images
	}
	fmt.Printf("deployed %d services over %d images in %.1f s\n", serviceCount/max(1, deployer.PartCount), imageCount, time.Since(start).Seconds())
	return nil
}

func newLoadCommand() *cobra.Command {
	generator := &load.Generator{}
	command := &cobra.Command{Use: "load WORKLOAD", Short: "Send one part of a workload's traffic to any cluster", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	flags.StringSliceVar(&generator.Routers, "routers", []string{"127.0.0.1:8080"}, "plain-HTTP addresses of the routers")
	flags.StringSliceVar(&generator.TLSAddresses, "tls-addresses", nil, "TLS address of each router, for the endpoint tls")
	flags.StringSliceVar(&generator.ProxyAddresses, "proxy-addresses", nil, "address of each router's proxy, for the endpoint proxy")
	flags.StringVar(&generator.Domain, "domain", "localhost", "the cluster's domain")
	addPartFlags(command, &generator.PartIndex, &generator.PartCount)
	startSeconds := flags.Int64("start-at", 0, "Unix time at which the schedule starts; give every generator the same (default: now)")
	historyPath := flags.String("history", "", "file for the record of each operation")
	skipsDeploys := flags.Bool("skip-deploys", false, "omit the workload's deploys, which need API access")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if len(generator.Routers) == 0 {
			return errors.New("--routers is empty")
		}
		if generator.Workload, err = workload.Load(arguments[0]); err != nil {
			return err
		}
		if !*skipsDeploys {
			generator.Deployer = &load.Deployer{}
			if generator.Deployer.API, err = login.Connect(); err != nil {
				return fmt.Errorf("%w; or pass --skip-deploys", err)
			}
		}
		start := time.Now()
		if *startSeconds != 0 {
			if start = start.Add(time.Until(time.Unix(*startSeconds, 0))); time.Until(start) < 0 {
				return fmt.Errorf("--start-at %d is %s in the past", *startSeconds, time.Since(start))
			}
		}
		records := generator.Run(command.Context(), start)
		report.Summarize(records).Print(os.Stdout)
		if *historyPath == "" {
			return nil
		}
		return history.WriteFile(*historyPath, records)
	}
	return command
}

func newReportCommand() *cobra.Command {
	command := &cobra.Command{Use: "report HISTORY...", Short: "Merge histories and print their latencies", Args: cobra.MinimumNArgs(1)}
	plotPath := command.Flags().String("plot", "", "SVG file for a latency plot")
	from := command.Flags().Duration("from", 0, "omit operations scheduled earlier than this after the first")
	until := command.Flags().Duration("until", 0, "omit operations scheduled later than this after the first")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		records, err := history.ReadFiles(paths, history.ReadFile)
		if err != nil {
			return err
		}
		firstTime := int64(math.MaxInt64)
		for _, record := range records {
			firstTime = min(firstTime, record.ScheduledTime)
		}
		summary := report.Summarize(slices.DeleteFunc(records, func(record *history.Record) bool {
			offset := time.Duration(record.ScheduledTime - firstTime)
			return offset < *from || (*until > 0 && offset > *until)
		}))
		summary.Print(os.Stdout)
		if *plotPath == "" {
			return nil
		}
		return report.WritePlot(*plotPath, summary.Series)
	}
	return command
}
