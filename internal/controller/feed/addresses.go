package feed

import (
	"slices"

	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

func extractAddresses(record *clusterv1.NodeRecord) *clusterv1.NodeAddresses {
	addresses := &clusterv1.NodeAddresses{Name: record.Name}
	omitEmpty := func(listeners ...string) []string {
		return slices.DeleteFunc(listeners, func(listener string) bool { return listener == "" })
	}
	if record.State != clusterv1.NodeState_NODE_STATE_REMOVED {
		addresses.JoinTimeUnixMicros = record.JoinTimeUnixMicros
		addresses.PrivateListeners = omitEmpty(record.ClusterAddress, record.SessionAddress)
		addresses.PublicListeners = omitEmpty(record.ClientAddress, record.TlsClientAddress)
	}
	return addresses
}

// publishAddresses tells every host about a change of a node's addresses, which
// its instances must not reach. Unlike its record, they do not change at a restart.
func (h *Hub) publishAddresses(record *clusterv1.NodeRecord) {
	addresses := extractAddresses(record)
	if proto.Equal(addresses, h.addresses[record.Name]) {
		return
	}
	h.addresses[record.Name] = addresses
	for _, target := range h.hosts {
		enqueue(target, &target.pending.NodeAddresses, addresses)
	}
}
