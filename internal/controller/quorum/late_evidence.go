package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

// If all controllers answer, they start even if the recorders are down, since hosts may be started
// after them or be gone for good. Each recorder's evidence is compared later with the positions from which they
// resumed. That is valid only until a barrier overwrites it with a later index, so there is this order:
//
//  1. A member stores its position in the table UnverifiedStarts before it confirms any index.
//  2. A barrier reads that table after it has collected the indexes that it will write.
//  3. It commits that it has compared a recorder's evidence before it writes to that recorder.
//
// After a downgrade, the barrier of an earlier release skips steps 2 and 3. So after step 1 the member also adds its
// random process ID to the keys of DurableIndexes, the only field that every release merges. Evidence
// with that key was written after the start, and its indexes may exceed the stored position.

// expectLateEvidence notes that the member resumes from position without a read quorum of the recorders.
func (m *Member) expectLateEvidence(position logPosition, statuses map[string]*PeerStatus) {
	for _, status := range statuses {
		if status.FeatureLevel < featureLevel {
			return // Its barrier would overwrite the evidence, which would then look like proof of a rollback.
		}
	}
	record := &controllerv1.UnverifiedStartRecord{MemberId: position.memberID, LastIndex: position.lastIndex}
	for _, recorder := range listRecorders(m.progress.Get().Recorders) {
		record.RecorderNames = append(record.RecorderNames, recorder.Name)
	}
	if len(record.RecorderNames) > 0 {
		m.unstoredStart.Store(record)
	}
}

// StoreUnverifiedStart returns nil once the member may confirm indexes. It must follow SetStore.
func (m *Member) StoreUnverifiedStart(ctx context.Context) error {
	s, record := m.store.Load(), m.unstoredStart.Load()
	if record == nil {
		return nil
	}
	key := strconv.FormatUint(m.processID, 16)
	return retryUntilSuccess(ctx, "store the position of this start", func() error {
		// Rewriting the controller's record keeps an earlier attempt from committing after the evidence is overwritten.
		txn, own := s.Begin(), s.Controllers.Get(m.config.Name)
		s.Controllers.Expect(txn, m.config.Name, own.GetStoreRevision())
		s.Controllers.Put(txn, m.config.Name, cmp.Or(own, &controllerv1.ControllerRecord{}))
		s.UnverifiedStarts.Put(txn, key, record)
		if _, err := txn.Commit(ctx); err != nil {
			return err
		}
		m.progress.Merge(&clusterv1.LogProgress{DurableIndexes: map[uint64]uint64{m.processID: 1}})
		m.unstoredStart.Store(nil)
		return nil
	})
}

// listUnverifiedStarts returns, by key, the starts that have not been compared with the evidence of the named node.
func listUnverifiedStarts(s *store.Store, name string) map[string]*controllerv1.UnverifiedStartRecord {
	starts := map[string]*controllerv1.UnverifiedStartRecord{}
	for _, key := range s.UnverifiedStarts.ListKeys() {
		if record := s.UnverifiedStarts.Get(key); record != nil && !slices.Contains(record.VerifiedNames, name) {
			starts[key] = record
		}
	}
	return starts
}

// checkLateEvidence returns nil if the evidence of recorder may be overwritten. If it
// proves a rollback, s stops serving.
func (m *Member) checkLateEvidence(ctx context.Context, s *store.Store, recorder *clusterv1.NodeEndpoint) error {
	if recorder.Role == clusterv1.NodeRole_NODE_ROLE_CONTROLLER || len(listUnverifiedStarts(s, recorder.Name)) == 0 {
		return nil
	}
	recorded, err := m.readProgress(ctx, recorder)
	if err != nil {
		return err
	}
	// Another round may have written what was read. It has then committed its comparison before.
	if _, err := s.Sync(ctx); err != nil {
		return err
	}
	var defect error
	_, err = s.Update(ctx, func(txn *store.Transaction) error {
		for key, start := range listUnverifiedStarts(s, recorder.Name) {
			if recorded.ClusterId == m.progress.Get().ClusterId {
				position := logPosition{start.MemberId, start.LastIndex}
				if processID, _ := strconv.ParseUint(key, 16, 64); recorded.DurableIndexes[processID] != 0 {
					position.lastIndex = m.server.Load().etcd.Server.CommittedIndex()
				}
				if defect = checkPosition(position, recorded); defect != nil {
					return defect
				}
			}
			s.UnverifiedStarts.Expect(txn, key, start.StoreRevision)
			start = proto.CloneOf(start)
			start.VerifiedNames = append(start.VerifiedNames, recorder.Name)
			if slices.ContainsFunc(start.RecorderNames, func(name string) bool { return !slices.Contains(start.VerifiedNames, name) }) {
				s.UnverifiedStarts.Put(txn, key, start)
			} else {
				s.UnverifiedStarts.Delete(txn, key)
			}
		}
		return nil
	})
	if defect != nil {
		return errors.Join(defect, s.MarkRolledBack(ctx, fmt.Sprintf("according to node %q, %v", recorder.Name, defect)))
	}
	return err
}
