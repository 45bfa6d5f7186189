package relocation

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
)

// listenState is TCP_LISTEN in the column "st" of /proc/net/tcp.
const listenState = "0A"

// checkNoListener returns an error if a socket of this network namespace may listen on the port of dialedAddress,
// at any IP address of clusterAddress. A dial error names only the first of those.
// Unlike a connection attempt, it does not depend on the firewall.
func checkNoListener(ctx context.Context, clusterAddress string, dialedAddress *net.TCPAddr) error {
	hostname, _, err := net.SplitHostPort(clusterAddress)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupIP(ctx, "ip", hostname)
	if err != nil {
		return err
	}
	ips = append(ips, dialedAddress.IP)
	for _, path := range []string{"/proc/self/net/tcp", "/proc/self/net/tcp6"} {
		// A kernel without IPv6 lacks one table, and systems other than Linux lack both.
		if err := checkSocketTable(path, ips, dialedAddress.Port); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func checkSocketTable(path string, ips []net.IP, clusterPort int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	rows := bufio.NewScanner(file)
	rows.Scan() // Skip the header.
	for rows.Scan() {
		fields := strings.Fields(rows.Text())
		if len(fields) < 4 || fields[3] != listenState { // Listeners precede all connections.
			break
		}
		var words []byte
		var port int
		if _, err := fmt.Sscanf(fields[1], "%x:%x", &words, &port); err != nil {
			return fmt.Errorf("%s has the invalid address %q: %w", path, fields[1], err)
		}
		var ip net.IP
		for word := range slices.Chunk(words, 4) {
			ip = binary.NativeEndian.AppendUint32(ip, binary.BigEndian.Uint32(word))
		}
		if port == clusterPort && (ip.IsUnspecified() || slices.ContainsFunc(ips, ip.Equal)) {
			return fmt.Errorf("a process listens on %s", &net.TCPAddr{IP: ip, Port: port})
		}
	}
	return rows.Err()
}
