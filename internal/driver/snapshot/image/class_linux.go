package image

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// LocalClass returns the compatibility class of this machine, which is usable
// as a file name. Hosts of one class can restore each other's images.
//
// The class covers the format version, the kernel build (an app holds pointers
// into the vDSO) and the CPU vendor and features (runtimes select code paths at
// boot, and the XSAVE layout depends on both).
func LocalClass() string { return getLocalClass() }

var getLocalClass = sync.OnceValue(func() string {
	var system unix.Utsname
	_ = unix.Uname(&system) // fails only for an invalid pointer
	processor := describeProcessor()
	if processor == "" {
		// An unknown CPU is compatible with no other process.
		processor = rand.Text()
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%s", system.Release[:], system.Version[:], processor))
	return fmt.Sprintf("v%d-amd64-%x", Version, digest[:8])
})

// describeProcessor returns the vendor and feature flags of the first CPU.
func describeProcessor() string {
	file, err := os.Open("/proc/cpuinfo")
	if err != nil {
		return ""
	}
	defer file.Close()
	var description strings.Builder
	for lines := bufio.NewScanner(file); lines.Scan() && lines.Text() != ""; {
		if line := lines.Text(); strings.HasPrefix(line, "vendor_id") || strings.HasPrefix(line, "flags") {
			description.WriteString(line)
		}
	}
	return description.String()
}
