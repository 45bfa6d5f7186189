//go:build !linux

package listenerid

import "net"

// Format returns no ID on this system.
func Format(net.Addr) string { return "" }

// IsClosed has no proof on this system.
func IsClosed(string) bool { return false }
