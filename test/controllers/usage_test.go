package controllers_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// Each host reports to a controller of its own choice, so several hosts are needed to include the paused one.
func TestStoppingHostsReportUsageBesideAPausedController(t *testing.T) {
	t.Parallel()
	const hostCount, serviceCount = 5, 10
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	var hosts []*machine
	for index := range hostCount {
		hosts = append(hosts, site.joinNode(pki.RoleHost, fmt.Sprint("host-", index)))
	}
	router := site.joinNode(pki.RoleRouter, "router-0")
	for index := range serviceCount {
		site.deployTestApp(fmt.Sprint("web-", index))
	}
	followerIndex := slices.IndexFunc(site.controllers, func(controller *machine) bool { return !site.getNode(controller.name).GetLeader() })
	follower := site.controllers[followerIndex].process
	require.NoError(t, follower.Signal(syscall.SIGSTOP))
	for index := range serviceCount {
		router.waitForAppInfo(fmt.Sprint("web-", index))
	}
	for _, host := range hosts {
		require.NoError(t, host.process.Signal(syscall.SIGTERM))
	}
	for _, host := range hosts {
		require.NoError(t, host.wait())
	}
	require.NoError(t, follower.Signal(syscall.SIGCONT))

	api := site.newClient()
	var usage *cirrusv1.GetUsageResponse
	require.NoError(t, api.Retry(t.Context(), func() (err error) {
		usage, err = api.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{})
		return err
	}))
	require.EqualValues(t, serviceCount, usage.GetRequestCount())
}
