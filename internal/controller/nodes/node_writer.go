package nodes

import (
	"context"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/controller/events"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

const nodesPerTransaction = 256

// nodeWriter combines concurrent writes of node records into one transaction.
// Every store revision is sent to every node, so a transaction for each of many
// nodes that start or fail together would cost quadratic time.
type nodeWriter struct {
	store *store.Store
	queue chan nodeWrite
}

type nodeWrite struct {
	record membership.Record
	result chan error
}

func newNodeWriter(records *store.Store) *nodeWriter {
	return &nodeWriter{store: records, queue: make(chan nodeWrite, nodesPerTransaction-1)}
}

// writeRecord replaces the stored record if it still has record.Revision, and
// otherwise returns store.ErrConflict.
func (w *nodeWriter) writeRecord(ctx context.Context, record membership.Record) error {
	result := make(chan error, 1)
	select {
	case w.queue <- nodeWrite{record: record, result: result}:
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *nodeWriter) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-w.queue:
			batch := []nodeWrite{first}
			for range len(w.queue) {
				batch = append(batch, <-w.queue)
			}
			w.commitBatch(ctx, batch)
		}
	}
}

func (w *nodeWriter) commitBatch(ctx context.Context, batch []nodeWrite) {
	// acceptedWrites holds the result channel of the one write for each node that is in the transaction.
	acceptedWrites := map[string]chan error{}
	_, err := w.store.Update(ctx, func(txn *store.Transaction) error {
		clear(acceptedWrites)
		for _, write := range batch {
			name := write.record.Name
			if acceptedWrites[name] == nil && w.store.Nodes.Get(name).GetStoreRevision() == write.record.Revision {
				acceptedWrites[name] = write.result
				w.putRecord(txn, write.record)
			}
		}
		return nil
	})
	for _, write := range batch {
		if err == nil && acceptedWrites[write.record.Name] != write.result {
			write.result <- store.ErrConflict
		} else {
			write.result <- err
		}
	}
}

// putRecord adds a compare-and-swap on record.Revision to txn. A first registration inherits the operator's requests from the table FormerNodes.
func (w *nodeWriter) putRecord(txn *store.Transaction, record membership.Record) {
	if former := w.store.FormerNodes.Get(record.Name); record.Revision == 0 && former != nil && record.JoinTime <= former.Node.JoinTimeUnixMicros {
		w.store.FormerNodes.Expect(txn, record.Name, former.StoreRevision) // A concurrent drain may change it.
		record.DrainRequested, record.RemovalRequested = former.DrainRequested, former.RemovalRequested
	}
	w.store.Nodes.Expect(txn, record.Name, record.Revision)
	w.store.Nodes.Put(txn, record.Name, wire.EncodeRecord(record))
	events.RecordNodeChange(w.store, txn, wire.DecodeRecord(w.store.Nodes.Get(record.Name)), record)
	if previous := w.store.Nodes.Get(record.Name); record.State == membership.Removed && previous.GetState() != clusterv1.NodeState_NODE_STATE_REMOVED {
		txn.RevokeNode(wire.DecodePeer(clusterclient.BuildEndpoint(wire.EncodeRecord(record))))
	}
}
