package main

import (
	"context"
	"errors"
	"fmt"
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
	var scale float64
	var groupNames []string
	command := &cobra.Command{
		Use:   "deploy WORKLOAD APP_DIR",
		Short: "Deploy a workload's services to the configured cluster; APP_DIR contains ./testapp",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := loadScaledWorkload(arguments[0], scale)
			if err != nil {
				return err
			}
			if len(groupNames) > 0 {
				description.Groups = slices.DeleteFunc(description.Groups, func(group workload.Group) bool { return !slices.Contains(groupNames, group.Name) })
				if len(description.Groups) < len(groupNames) {
					return fmt.Errorf("--groups %q must name distinct groups of %s", groupNames, arguments[0])
				}
			}
			if deployer.API, err = login.Connect(); err != nil {
				return err
			}
			return deployWorkload(command.Context(), deployer, description, arguments[1])
		},
	}
	addPartFlags(command, &deployer.PartIndex, &deployer.PartCount)
	flags := command.Flags()
	flags.Float64Var(&scale, "scale", 1, scaleUsage)
	flags.StringSliceVar(&groupNames, "groups", nil, "groups to deploy (default: all)")
	flags.IntVar(&deployer.RetryCount, "retries", 0, "number of times that a failed deploy is repeated")
	flags.StringVar(&deployer.AppsDirectory, "apps-directory", "bin/realapps", "directory with the built apps, for the group real")
	flags.StringVar(&deployer.DatabaseURL, "database-url", os.Getenv("DATABASE_URL"), "PostgreSQL server for half of that group (default: $DATABASE_URL)")
	return command
}

const scaleUsage = "factor for the workload's rates and counts"

func loadScaledWorkload(path string, scale float64) (*workload.Workload, error) {
	if scale <= 0 {
		return nil, fmt.Errorf("--scale %v must be positive", scale)
	}
	description, err := workload.Load(path)
	if err == nil {
		description.ScaleBy(scale)
	}
	return description, err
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
	scale := flags.Float64("scale", 1, scaleUsage)
	timeout := flags.Duration("timeout", 0, "replace the client timeout of each traffic entry that has one")
	historyPath := flags.String("history", "", "file for the record of each operation")
	skipsDeploys := flags.Bool("skip-deploys", false, "omit the workload's deploys, which need API access")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if len(generator.Routers) == 0 {
			return errors.New("--routers is empty")
		}
		if generator.Workload, err = loadScaledWorkload(arguments[0], *scale); err != nil {
			return err
		}
		if *timeout > 0 {
			generator.Workload.ReplaceTimeouts(*timeout)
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
