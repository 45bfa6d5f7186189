//go:build linux

package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The set-up steps that fail when the machine lacks a feature.
const (
	stepExecuteStub            = "execute the stub from memory"
	stepCreateUserNamespace    = "create a user namespace"
	stepCreateNamespaces       = "create PID, mount, UTS and IPC namespaces"
	stepCreateNetworkNamespace = "create a network namespace"
	stepIsolateMounts          = "make the mount namespace private"
	stepPivotRoot              = "pivot to the sandbox root"
	stepMountProc              = "mount procfs"
	stepMountTerminals         = "mount devpts"
	stepMountOverlay           = "mount the overlay of the app's directory"
	stepMapOwners              = "create an ID-mapped mount"
)

const containerRemedy = "in a container, run with --privileged"

var remedies = []struct{ step, remedy string }{
	{stepExecuteStub, "set the sysctl vm.memfd_noexec to 0"},
	{stepCreateUserNamespace, "the kernel needs CONFIG_USER_NS, a positive sysctl user.max_user_namespaces and, where it exists, " +
		"kernel.unprivileged_userns_clone=1; " + containerRemedy},
	{stepCreateNamespaces, "the kernel needs CONFIG_PID_NS, CONFIG_UTS_NS, CONFIG_IPC_NS and positive sysctls user.max_*_namespaces; " + appArmorRemedy},
	{stepCreateNetworkNamespace, "the kernel needs CONFIG_NET_NS and a positive sysctl user.max_net_namespaces"},
	{stepIsolateMounts, appArmorRemedy + "; " + containerRemedy},
	{stepPivotRoot, "the machine's root must not be an initramfs"},
	{stepMountProc, "no part of /proc may be hidden by another mount; " + containerRemedy},
	{stepMountTerminals, "the kernel needs CONFIG_UNIX98_PTYS"},
	{stepMountOverlay, "run modprobe overlay, on Linux 5.19 or later"},
	{stepMapOwners, "put the data directory on ext4, XFS or Btrfs, on Linux 5.19 or later"},
	{"time namespace", "the kernel needs CONFIG_TIME_NS and a positive sysctl user.max_time_namespaces"},
	{"seccomp", "the kernel needs CONFIG_SECCOMP_FILTER"},
}

const appArmorRemedy = "on Ubuntu, run as root or set the sysctl kernel.apparmor_restrict_unprivileged_userns to 0"

// addRemedy extends the error of a host's first sandbox with what the operator can do.
func addRemedy(err error) error {
	for _, entry := range remedies {
		if strings.Contains(err.Error(), entry.step) {
			return fmt.Errorf("cannot create sandboxes: %w (%s)", err, entry.remedy)
		}
	}
	return fmt.Errorf("cannot create sandboxes: %w (Cirrus needs Linux 5.19 or later)", err)
}

// IsPrivileged reports whether this process administers the whole machine, and
// so can give each sandbox its own user ID. Root in a user namespace does not.
func IsPrivileged() bool {
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]); err != nil {
		return false
	}
	mapping, _ := os.ReadFile("/proc/self/uid_map") // absent without CONFIG_USER_NS, which the first sandbox reports
	return os.Geteuid() == 0 && capabilities[0].Effective&(1<<unix.CAP_SYS_ADMIN) != 0 &&
		slices.Equal(strings.Fields(string(mapping)), []string{"0", "0", "4294967295"})
}
