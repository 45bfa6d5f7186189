//go:build linux

package process

import (
	"time"

	prometheusprocfs "github.com/prometheus/procfs"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// listenerSetupTimeout bounds how long a busy app gets no probe after it has opened a socket.
const listenerSetupTimeout = 250 * time.Millisecond

// listenerGate keeps probes away from the code that follows listen(). No client
// of a container connects that early, and .NET's HttpListener throws if one does.
type listenerGate struct {
	app         *instance
	socketCount int
	// openTime is when the app first opened a socket since the last probe, or zero.
	openTime time.Time
}

func (g *listenerGate) allowsProbe() bool {
	count, err := g.app.countTCPSockets()
	if count > g.socketCount && g.openTime.IsZero() {
		g.openTime = time.Now()
	}
	g.socketCount = count
	if err == nil && (count == 0 || time.Since(g.openTime) < listenerSetupTimeout && g.app.IsBusy()) {
		return false
	}
	g.openTime = time.Time{}
	return true
}

// countTCPSockets counts listeners and connections. Unlike CountConnections, it scans no kernel table.
func (i *instance) countTCPSockets() (count int, err error) {
	initPID, err := i.sandbox.ReadInitPID()
	if err != nil {
		return 0, err
	}
	fileSystem, err := prometheusprocfs.NewFS(procfs.FormatPath(initPID, ""))
	if err != nil {
		return 0, err
	}
	statistics, err := fileSystem.NetSockstat()
	if err != nil {
		return 0, err
	}
	if ipv6, err := fileSystem.NetSockstat6(); err == nil { // fails without IPv6
		statistics.Protocols = append(statistics.Protocols, ipv6.Protocols...)
	}
	for _, protocol := range statistics.Protocols {
		if protocol.Protocol == "TCP" || protocol.Protocol == "TCP6" {
			count += protocol.InUse
		}
	}
	return count, nil
}
