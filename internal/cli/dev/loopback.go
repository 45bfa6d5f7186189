package dev

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	loopbackIP = "127.0.0.1"
	// Ports come from below the kernel's default ephemeral range, so that no
	// outgoing connection takes the port of a node while that node restarts.
	firstPort       = 10000
	portCount       = 22000
	maxPortAttempts = 1000
)

// addLoopbackNodes grows the layout to count nodes of role. Zero keeps the
// existing nodes, or creates defaultCount in a new cluster.
func (l *Layout) addLoopbackNodes(role pki.Role, count, defaultCount int) error {
	existingCount := len(l.listNodes(role))
	switch {
	case count == 0 && existingCount == 0:
		count = defaultCount
	case count == 0:
		return nil
	case count < existingCount, role == pki.RoleController && existingCount != 0 && count != existingCount:
		return fmt.Errorf("--%ss is %d, but the cluster in %s has %d; omit the flag or use another --data-dir", role, count, l.directory, existingCount)
	}
	for index := existingCount; index < count; index++ {
		name := fmt.Sprintf("%s-%d", role, index)
		l.Nodes = append(l.Nodes, NodeSpec{Name: name, Role: role, Machine: name, IP: loopbackIP})
		for _, port := range l.Nodes[len(l.Nodes)-1].listPorts() {
			var err error
			if *port, err = FindFreePort(); err != nil {
				return err
			}
		}
	}
	return nil
}

// setRouterPorts gives the routers consecutive ports from basePort.
func (l *Layout) setRouterPorts(basePort int) {
	for index := range l.Nodes {
		if l.Nodes[index].Role == pki.RoleRouter {
			l.Nodes[index].Port = basePort
			basePort++
		}
	}
}

func (n *NodeSpec) listPorts() []*int {
	return []*int{&n.Port, &n.SecondaryPort, &n.ClusterPort, &n.AdminPort}
}

// portReservations keeps one abstract socket open per chosen port for the life
// of the process. Another cirrus dev that starts before the node has bound the
// port fails to bind the same name and chooses differently.
var portReservations []net.Listener

func reservePort(port int) bool {
	reservation, err := net.Listen("unix", "@cirrus-dev-port-"+strconv.Itoa(port))
	if err == nil {
		portReservations = append(portReservations, reservation)
	}
	return err == nil
}

// FindFreePort returns a loopback port that is free and stays reserved for this process.
func FindFreePort() (int, error) {
	for range maxPortAttempts {
		port := firstPort + rand.IntN(portCount)
		if !reservePort(port) {
			continue
		}
		if listener, err := net.Listen("tcp", net.JoinHostPort(loopbackIP, strconv.Itoa(port))); err == nil {
			return port, listener.Close()
		}
	}
	return 0, fmt.Errorf("no free TCP port between %d and %d after %d attempts", firstPort, firstPort+portCount, maxPortAttempts)
}
