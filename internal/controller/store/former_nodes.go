package store

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

// ExportNodes visits what a restored cluster needs in order to find its hosts and routers, and to refuse the removed nodes.
func (s *Store) ExportNodes(visit ExportFunc) error {
	records := map[string]proto.Message{}
	for _, record := range s.buildFormerNodes() {
		records[s.FormerNodes.prefix+record.Node.Name] = record
	}
	for _, name := range slices.Concat(s.Removals.ListKeys(), s.Nodes.ListKeys()) {
		if removal := s.FindRemoval(name); removal != nil {
			records[s.Removals.prefix+name] = removal
		}
	}
	for key, record := range records {
		value, err := proto.Marshal(record)
		if err == nil {
			err = visit(key, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StoreFormerNodes adds every host and router to the table FormerNodes, so that a recovered cluster finds them.
func (s *Store) StoreFormerNodes(ctx context.Context) error {
	return s.PutFormerNodes(ctx, s.buildFormerNodes())
}

// PutFormerNodes writes records unconditionally, in as many transactions as it needs.
func (s *Store) PutFormerNodes(ctx context.Context, records []*clusterv1.FormerNodeRecord) error {
	for batch := range slices.Chunk(records, MaxOperationCount) {
		txn := s.Begin()
		for _, record := range batch {
			s.FormerNodes.Put(txn, record.Node.Name, record)
		}
		if _, err := txn.Commit(ctx); err != nil {
			return err
		}
	}
	return nil
}

// buildFormerNodes returns a record for each host and router, including those that have not moved since an earlier restore.
func (s *Store) buildFormerNodes() (records []*clusterv1.FormerNodeRecord) {
	isListed := map[string]bool{}
	unmoved, witnesses := s.FormerNodes.List(), s.Witnesses.Get(SingletonKey).GetCurrent().GetMembers()
	for _, node := range s.Nodes.List() {
		isListed[node.Name] = true
		if node.State == clusterv1.NodeState_NODE_STATE_REMOVED {
			continue
		}
		record := &clusterv1.FormerNodeRecord{Node: clusterclient.BuildEndpoint(node), DrainRequested: node.DrainRequested, RemovalRequested: node.RemovalRequested}
		if slices.ContainsFunc(witnesses, func(member *clusterv1.WitnessMember) bool { return member.Name == node.Name }) {
			record.WitnessCount = uint32(len(witnesses))
		}
		records = append(records, record)
	}
	for _, record := range unmoved {
		if !isListed[record.Node.Name] {
			record = proto.CloneOf(record)
			record.IsStopped = false
			records = append(records, record)
		}
	}
	return records
}
