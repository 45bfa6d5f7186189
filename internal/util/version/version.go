// Package version reports which build of Cirrus is running.
package version

import "runtime/debug"

// Protocol is the version of everything that nodes send each other: RPCs, sessions and
// escrow messages. Nodes with different values refuse each other.
const Protocol = 2

// StoreFormat is the highest format version of a cluster's store that this build supports. Version 2 adds
// images, bases and the setting port. A cluster stays at version 1 until it first stores one of those.
const StoreFormat = 2

// release is set by scripts/release through the linker.
var release string

// Get returns the release name, or the module version that the Go tool recorded.
func Get() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}
