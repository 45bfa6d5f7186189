package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func init() {
	registerCommand(newStatusCommand)
}

func newStatusCommand() *cobra.Command {
	return newServiceCommand("status NAME", "Show a service's state, settings and instances", cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		result, err := call.GetService(ctx, &cirrusv1.GetServiceRequest{Project: call.project, Service: call.arguments[0]})
		if err != nil {
			return err
		}
		call.warnUnreachable(result.GetUnreachableHosts())
		service, revision := result.GetService(), result.GetRevision()
		settings := revision.GetSettings()
		rows := []row{
			{"Service", service.GetName()},
			{"Project", service.GetProject()},
			{"URL", service.GetUrl()},
			{"State", service.GetState()},
			{"Traffic", formatTraffic(service.GetTraffic())},
			{"Deployed", formatTime(service.GetDeployTime())},
			{"Image", cmp.Or(revision.GetImage(), "none")},
			{"Command", fmt.Sprintf("%q", revision.GetCommand())},
			{"Start mode", formatStartMode(revision.GetStartMode(), revision.GetStartModeReason())},
			{"Suspend", settings.GetSuspend()},
			{"Idle timeout", settings.GetIdleTimeout().AsDuration()},
			{"Max concurrency", settings.GetMaxConcurrency()},
			{"Instance concurrency", settings.GetInstanceConcurrency()},
			{"Deadline", settings.GetDeadline().AsDuration()},
			{"Queue timeout", settings.GetQueueTimeout().AsDuration()},
			{"CPU cores", fmt.Sprint(float64(settings.GetCpuMillicores()) / 1000)},
			{"Memory", humanize.IBytes(uint64(settings.GetMemoryBytes()))},
			{"Port", formatPort(settings.GetPort())},
			{"Protocol", settings.GetProtocol()},
			{"App connections", settings.GetAppConnections()},
			{"Boot timeout", settings.GetBootTimeout().AsDuration()},
			{"Shutdown timeout", settings.GetShutdownTimeout().AsDuration()},
			{"Home", result.GetHome()},
			{"Replicas", strings.Join(result.GetReplicas(), " ")},
		}
		if settings.GetShareSnapshot() {
			rows = append(rows, row{"Share snapshot", true})
		}
		if path := settings.GetReadinessPath(); path != "" {
			rows = append(rows, row{"Readiness path", path})
		}
		if path := settings.GetAfterRestorePath(); path != "" {
			rows = append(rows, row{"After-restore path", path})
		}
		for _, request := range settings.GetWarmup().GetRequests() {
			rows = append(rows, row{"Warm-up", fmt.Sprintf("%s %d", request.GetPath(), request.GetCount())})
		}
		for _, key := range slices.Sorted(maps.Keys(revision.GetEnv())) {
			rows = append(rows, row{"Variable", key + "=" + revision.GetEnv()[key]})
		}
		for _, key := range revision.GetSecretNames() {
			rows = append(rows, row{"Secret", key})
		}
		for _, domain := range result.GetDomains() {
			rows = append(rows, row{"Domain", domain})
		}
		rows = append(rows, listSuspensionRows(result.GetSuspension())...)
		for _, instance := range result.GetInstances() {
			rows = append(rows, row{"Instance", fmt.Sprintf("%s: %s on %s, %s, age %s, leases %d",
				instance.GetId(), instance.GetRevision(), instance.GetHost(), instance.GetState(), formatAge(instance.GetStartTime()), instance.GetLeaseCount())})
		}
		for _, wake := range result.GetRecentWakes() {
			rows = append(rows, row{"Wake", formatWake(wake)})
		}
		return call.printTable(result, rows...)
	})
}

func listSuspensionRows(suspension *cirrusv1.Suspension) []row {
	if suspension == nil {
		return nil
	}
	state := fmt.Sprintf("no (%s)", suspension.Reason)
	if suspension.IsSuspended {
		state = "yes, " + humanize.IBytes(uint64(suspension.ImageBytes))
	}
	rows := []row{{"Suspended", state}}
	for _, address := range suspension.Connections {
		rows = append(rows, row{"Kept connection", address})
	}
	return rows
}

func formatPort(port int32) string {
	if port == 0 {
		return "default"
	}
	return fmt.Sprint(port)
}
