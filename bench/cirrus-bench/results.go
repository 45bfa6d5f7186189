package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"cirrus.example/cirrus/bench/report"
)

// runResult holds the headline figures of one run against one target.
type runResult struct {
	targetName string
	figures    []figure
}

type figure struct{ column, text string }

// addFigure omits a value of NaN.
func (r *runResult) addFigure(column, format string, value float64) {
	if !math.IsNaN(value) {
		r.figures = append(r.figures, figure{column, fmt.Sprintf(format, value)})
	}
}

// addLatency merges the series of one class, "cold" or "warm", from all sources of traffic.
func (r *runResult) addLatency(class string, allSeries []*report.Series) {
	var merged report.Series
	for _, series := range allSeries {
		if strings.Contains(series.Name, ", "+class) {
			merged.Latencies = append(merged.Latencies, series.Latencies...)
		}
	}
	r.addFigure(class+" p50", "%.2f", merged.GetQuantile(0.5))
	r.addFigure(class+" p99", "%.1f", merged.GetQuantile(0.99))
}

func (r *runResult) addSummary(summary *report.Summary) {
	failureCount := 0
	for _, count := range summary.Failures {
		failureCount += count
	}
	r.addFigure("failed", "%.0f", float64(failureCount))
	r.addLatency("cold", summary.Series)
	r.addLatency("warm", summary.Series)
	r.addFigure("lag p99", "%.1f", summary.SendLag.GetQuantile(0.99))
}

// printResults writes a row for each target. Slashes separate its runs.
func printResults(output io.Writer, results []*runResult) {
	var targetNames, columns []string
	cells := map[[2]string][]string{}
	for _, result := range results {
		targetNames = appendUnique(targetNames, result.targetName)
		for _, figure := range result.figures {
			columns = appendUnique(columns, figure.column)
			key := [2]string{result.targetName, figure.column}
			cells[key] = append(cells[key], figure.text)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "latency in ms\t"+strings.Join(columns, "\t"))
	for _, name := range targetNames {
		fmt.Fprint(table, name)
		for _, column := range columns {
			fmt.Fprint(table, "\t", cmp.Or(strings.Join(cells[[2]string{name, column}], "/"), "-"))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
}

func appendUnique(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}
