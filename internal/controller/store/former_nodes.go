package store

import (
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

// ExportNodes visits the hosts and routers as records of the table FormerNodes, so that a restored cluster finds them.
func (s *Store) ExportNodes(visit ExportFunc) error {
	for _, record := range s.Nodes.List() {
		if record.State == clusterv1.NodeState_NODE_STATE_REMOVED {
			continue
		}
		value, err := proto.Marshal(&clusterv1.FormerNodeRecord{Node: clusterclient.BuildEndpoint(record)})
		if err == nil {
			err = visit(s.FormerNodes.prefix+record.Name, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
