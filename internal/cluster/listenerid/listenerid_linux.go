package listenerid

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// listenState is TCP_LISTEN in the column "st" of /proc/net/tcp.
const listenState = "0A"

// Format returns the ID of this process's listener on address. It is empty before Linux 5.14.
func Format(address net.Addr) string {
	namespace, err := identifyNamespace()
	if err != nil {
		return ""
	}
	return namespace + " " + address.String()
}

// IsClosed reports whether id is of this network namespace, and no socket listens on its address.
func IsClosed(id string) bool {
	namespace, err := identifyNamespace()
	text, isLocal := strings.CutPrefix(id, namespace+" ")
	address, parseError := netip.ParseAddrPort(text)
	if err != nil || !isLocal || parseError != nil {
		return false
	}
	ipv6Error := checkSocketTable("/proc/thread-self/net/tcp6", address) // absent without IPv6
	return checkSocketTable("/proc/thread-self/net/tcp", address) == nil && (ipv6Error == nil || errors.Is(ipv6Error, fs.ErrNotExist))
}

// identifyNamespace uses the namespace's cookie, which unlike its inode number is never reused within a boot.
func identifyNamespace() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	cookie, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	return fmt.Sprintf("%s/%d", strings.TrimSpace(string(bootID)), cookie), err
}

// checkSocketTable returns an error if the table at path has a listener that overlaps address.
func checkSocketTable(path string, address netip.AddrPort) error {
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
		isSameIP := ip.IsUnspecified() || address.Addr().IsUnspecified() || ip.Equal(address.Addr().AsSlice())
		if port == int(address.Port()) && isSameIP {
			return fmt.Errorf("a process listens on %s", &net.TCPAddr{IP: ip, Port: port})
		}
	}
	return rows.Err()
}
