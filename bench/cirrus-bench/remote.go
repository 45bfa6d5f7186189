package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/login"
)

func newDeployCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "deploy WORKLOAD APP_DIR",
		Short: "Deploy a workload's services to the configured cluster; APP_DIR contains ./testapp",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := workload.Load(arguments[0])
			if err != nil {
				return err
			}
			api, err := login.Connect()
			if err != nil {
				return err
			}
			_, err = deployWorkload(command.Context(), api, description, arguments[1])
			return err
		},
	}
}

func deployWorkload(ctx context.Context, api *client.Client, description *workload.Workload, appDirectory string) (*load.Deployer, error) {
	start := time.Now()
	digest, err := api.UploadDirectory(ctx, "", appDirectory, nil)
	if err != nil {
		return nil, err
	}
	deployer := &load.Deployer{API: api, ArtifactDigest: digest}
	if err := deployer.DeployAll(ctx, description.Groups); err != nil {
		return nil, err
	}
	serviceCount, imageCount := 0, 0
	for _, group := range description.Groups {
		serviceCount, imageCount = serviceCount+group.Count, imageCount+group.Images
	}
	fmt.Printf("deployed %d services over %d images in %.1f s\n", serviceCount, imageCount, time.Since(start).Seconds())
	return deployer, nil
}

func newLoadCommand() *cobra.Command {
	generator := &load.Generator{}
	command := &cobra.Command{Use: "load WORKLOAD", Short: "Send one part of a workload's traffic to any cluster", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	flags.StringSliceVar(&generator.Routers, "routers", []string{"127.0.0.1:8080"}, "plain-HTTP addresses of the routers")
	flags.StringVar(&generator.Domain, "domain", "localhost", "the cluster's domain")
	flags.IntVar(&generator.PartIndex, "part", 0, "index of this generator, from 0")
	flags.IntVar(&generator.PartCount, "parts", 1, "number of generators that share the workload")
	startSeconds := flags.Int64("start-at", 0, "Unix time at which the schedule starts; give every generator the same (default: now)")
	historyPath := flags.String("history", "", "file for the record of each operation")
	skipsDeploys := flags.Bool("skip-deploys", false, "omit the workload's deploys, which need API access")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if generator.PartIndex < 0 || generator.PartIndex >= generator.PartCount {
			return fmt.Errorf("--part %d must be at least 0 and below --parts %d", generator.PartIndex, generator.PartCount)
		}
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
	command.RunE = func(_ *cobra.Command, paths []string) error {
		records, err := history.ReadFiles(paths)
		if err != nil {
			return err
		}
		summary := report.Summarize(records)
		summary.Print(os.Stdout)
		if *plotPath == "" {
			return nil
		}
		return report.WritePlot(*plotPath, summary.Series)
	}
	return command
}
