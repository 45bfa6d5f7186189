package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/target"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	routerKillInterval = 20 * time.Second
	killsPerSample     = 15
	heldTrafficPrefix  = "held-"
)

type soak struct {
	localRun
	workload *workload.Workload
	cluster  *target.Target
}

func newSoakCommand() *cobra.Command {
	s := &soak{}
	command := &cobra.Command{Use: "soak WORKLOAD", Short: "Hold streams on one router while the others crash, and print each node's resources over time", Args: cobra.ExactArgs(1)}
	return s.wrap(command, func(ctx context.Context, arguments []string) (err error) {
		if s.workload, err = workload.Load(arguments[0]); err != nil {
			return err
		}
		s.devArguments = append([]string{"--controllers=3", "--routers=3", "--hosts=3", "--restart=true"}, s.devArguments...)
		if s.cluster, err = s.startCirrus(ctx); err != nil {
			return err
		}
		defer s.cluster.Stop()
		return s.run(ctx)
	})
}

func (s *soak) run(ctx context.Context) error {
	deployer := &load.Deployer{API: s.cluster.API}
	err := deployWorkload(ctx, deployer, s.workload, filepath.Dir(s.testApp))
	if err != nil {
		return err
	}
	start := time.Now()
	tasks, taskContext := errgroup.WithContext(ctx)
	var heldRecords, otherRecords []*history.Record
	runTraffic := func(records *[]*history.Record, isHeld bool, routers []string) {
		part := *s.workload
		part.Traffic = slices.DeleteFunc(slices.Clone(part.Traffic), func(traffic workload.Traffic) bool {
			return strings.HasPrefix(traffic.Name, heldTrafficPrefix) != isHeld
		})
		generator := &load.Generator{Workload: &part, Routers: routers, Domain: target.Domain, Deployer: deployer}
		tasks.Go(func() error { *records = generator.Run(taskContext, start); return nil })
	}
	runTraffic(&heldRecords, true, s.cluster.Routers[:1])
	runTraffic(&otherRecords, false, s.cluster.Routers[1:])
	tasks.Go(func() error { return s.crashRouters(taskContext, start) })
	err = tasks.Wait()

	report.Summarize(slices.Concat(heldRecords, otherRecords)).Print(os.Stdout)
	if slices.ContainsFunc(heldRecords, (*history.Record).HasFailed) {
		err = errors.Join(err, errors.New("an operation failed on the router that was never killed"))
	}
	if slices.ContainsFunc(otherRecords, func(record *history.Record) bool { return record.Outcome == history.Wrong }) {
		err = errors.Join(err, errors.New("a response through a killed router was wrong"))
	}
	return err
}

// crashRouters kills every router but the first in turn until the workload ends.
func (s *soak) crashRouters(ctx context.Context, start time.Time) error {
	for killCount := 1; time.Duration(killCount)*routerKillInterval < s.workload.GetEnd(); killCount++ {
		select {
		case <-time.After(time.Until(start.Add(time.Duration(killCount) * routerKillInterval))):
		case <-ctx.Done():
			return ctx.Err()
		}
		cluster, err := clusterfile.Read(s.getClusterDirectory())
		if err != nil {
			return err
		}
		if killCount%killsPerSample == 0 {
			fmt.Printf("%s:%s\n", time.Since(start).Round(time.Minute), s.describeResources(ctx, cluster))
		}
		victims := cluster.ListNodes(pki.RoleRouter)[1:]
		if err := syscall.Kill(victims[killCount%len(victims)].PID, syscall.SIGKILL); err != nil {
			return fmt.Errorf("kill %s: %w", victims[killCount%len(victims)].Name, err)
		}
	}
	return nil
}

// describeResources returns the open leases and instances, and each node's descriptors and anonymous memory.
func (s *soak) describeResources(ctx context.Context, cluster *clusterfile.Cluster) string {
	var text strings.Builder
	page, err := s.cluster.API.ListServices(ctx, &cirrusv1.ListServicesRequest{PageSize: 1000})
	var leaseCount, instanceCount int32
	for _, service := range page.GetServices() {
		leaseCount, instanceCount = leaseCount+service.GetLeaseCount(), instanceCount+service.GetInstanceCount()
	}
	fmt.Fprintf(&text, " leases=%d instances=%d", leaseCount, instanceCount)
	for _, node := range cluster.Nodes {
		process, processError := procfs.NewProc(node.PID)
		status, statusError := process.NewStatus()
		descriptorCount, countError := process.FileDescriptorsLen()
		err = errors.Join(err, processError, statusError, countError)
		fmt.Fprintf(&text, " %s=%dfd,%dMB", node.Name, descriptorCount, status.RssAnon/1e6)
	}
	if err != nil {
		fmt.Fprintf(&text, " (incomplete: %v)", err)
	}
	return text.String()
}
