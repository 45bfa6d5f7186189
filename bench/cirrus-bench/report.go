package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/report"
)

func newReportCommand() *cobra.Command {
	command := &cobra.Command{Use: "report HISTORY...", Short: "Merge histories and print their latencies", Args: cobra.MinimumNArgs(1)}
	plotPath := command.Flags().String("plot", "", "SVG file for a latency plot")
	from := command.Flags().Duration("from", 0, "omit operations scheduled earlier than this after the first")
	until := command.Flags().Duration("until", 0, "omit operations scheduled later than this after the first")
	boundaries := command.Flags().DurationSlice("periods", nil, "also print goodput and refusals between these offsets, such as 0s,10s,20s")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		if len(*boundaries) == 1 || !slices.IsSorted(*boundaries) {
			return fmt.Errorf("--periods %v must be two or more increasing offsets", *boundaries)
		}
		records, err := history.ReadFiles(paths, history.ReadFile)
		if err != nil {
			return err
		}
		firstTime := int64(math.MaxInt64)
		for _, record := range records {
			firstTime = min(firstTime, record.ScheduledTime)
		}
		if len(*boundaries) > 0 {
			report.PrintGoodput(os.Stdout, report.ComputeGoodput(records, firstTime, *boundaries))
		}
		records = slices.DeleteFunc(records, func(record *history.Record) bool {
			offset := time.Duration(record.ScheduledTime - firstTime)
			return offset < *from || (*until > 0 && offset > *until)
		})
		summary := report.Summarize(records)
		summary.Print(os.Stdout)
		report.PrintOutages(os.Stdout, report.FindOutages(records), firstTime)
		if *plotPath == "" {
			return nil
		}
		return report.WritePlot(*plotPath, summary.Series)
	}
	return command
}
