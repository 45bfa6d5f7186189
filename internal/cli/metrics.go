package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/metrics"
)

func init() {
	registerCommand(newMetricsCommand)
}

func newMetricsCommand() *cobra.Command {
	var since sinceFlag
	var step time.Duration
	var revision string
	const summary = "Show the requests, errors, latency and wakes of each revision, without waking the service"
	command := newServiceCommand("metrics NAME", summary, cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.GetMetrics(ctx, &cirrusv1.GetMetricsRequest{
			Project: call.project, Service: call.arguments[0], Since: since.timestamp, Revision: revision, Step: durationpb.New(step),
		})
		if err != nil {
			return err
		}
		call.warnUnreachable(result.GetUnreachableHosts())
		if hosts := result.GetIncompleteHosts(); len(hosts) > 0 {
			call.printWarning("the result may be incomplete, because these hosts lost some counts: " + strings.Join(hosts, ", "))
		}
		if call.useJSON {
			return call.printTable(result)
		}
		if len(result.GetRevisions()) == 0 {
			return call.printLine(result, "no activity since %s", formatTime(result.GetStartTime()))
		}
		call.printProgress("since " + formatTime(result.GetStartTime()))
		return call.printTable(result, buildMetricsRows(result)...)
	})
	command.Flags().Var(&since, "since", sinceUsage+"; at most 30 days (default 1h)")
	command.Flags().StringVar(&revision, "revision", "", "count only this revision")
	command.Flags().DurationVar(&step, "step", 0, "print a row for each period of this length, such as 1m, and not for each revision")
	return command
}

// labeledMetrics is a revision or a step.
type labeledMetrics struct {
	label string
	*cirrusv1.Metrics
}

// buildMetricsRows returns the tables of requests, of failures by cause and of wakes, with an empty row between them.
func buildMetricsRows(result *cirrusv1.GetMetricsResponse) []row {
	heading, groups := "REVISION", []labeledMetrics(nil)
	for _, revision := range result.GetRevisions() {
		groups = append(groups, labeledMetrics{cmp.Or(revision.GetRevision(), "-"), revision.GetMetrics()})
	}
	if len(result.GetPoints()) > 0 {
		heading, groups = "TIME", nil
		for _, point := range result.GetPoints() {
			groups = append(groups, labeledMetrics{formatTime(point.GetStartTime()), point.GetMetrics()})
		}
	}
	rows := []row{{heading, "REQUESTS", "1XX", "2XX", "3XX", "4XX", "5XX", "REFUSED", "CANCELED", "P50", "P90", "P99", "INSTANCES", "CRASHES"}}
	failures, wakes := []row{{}, {heading, "FAILURE", "COUNT"}}, []row{{}, {heading, "WAKE", "COUNT", "P50", "P90", "P99"}}
	for _, group := range groups {
		rows = append(rows, group.buildRequestRow())
		failures = append(failures, group.buildFailureRows()...)
		for _, kind := range slices.Sorted(maps.Keys(group.GetWakes())) {
			wakes = append(wakes, append(row{group.label, kind, group.Wakes[kind].GetCount()}, formatPercentiles(group.Wakes[kind])...))
		}
	}
	for _, table := range [][]row{failures, wakes} {
		if len(table) > 2 {
			rows = append(rows, table...)
		}
	}
	return rows
}

func (m labeledMetrics) buildRequestRow() row {
	cells := row{m.label, m.GetRequestCount()}
	for _, class := range metrics.StatusClasses {
		cells = append(cells, m.GetResponses()[class])
	}
	var refusedCount int64
	for _, count := range m.GetRefusals() {
		refusedCount += count
	}
	return slices.Concat(cells, row{refusedCount, m.GetCanceledCount()}, formatPercentiles(m.GetLatency()),
		row{m.GetPeakInstanceCount(), m.GetCrashCount()})
}

func (m labeledMetrics) buildFailureRows() (rows []row) {
	for _, cause := range slices.Sorted(maps.Keys(m.GetRefusals())) {
		rows = append(rows, row{m.label, "refused: " + cause, m.Refusals[cause]})
	}
	for _, cause := range slices.Sorted(maps.Keys(m.GetAborts())) {
		rows = append(rows, row{m.label, "aborted: " + cause, m.Aborts[cause]})
	}
	if m.GetFailedStartCount() > 0 {
		rows = append(rows, row{m.label, "failed start", m.FailedStartCount})
	}
	return rows
}

func formatPercentiles(distribution *cirrusv1.Distribution) (cells row) {
	if distribution == nil {
		return row{"-", "-", "-"}
	}
	for _, millis := range []float64{distribution.P50Millis, distribution.P90Millis, distribution.P99Millis} {
		if millis < 10 {
			cells = append(cells, fmt.Sprintf("%.1fms", millis))
		} else {
			cells = append(cells, fmt.Sprintf("%.0fms", millis))
		}
	}
	return cells
}
