package quorum

import (
	"context"
	"errors"
	"fmt"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

// A controller without peers starts even if the recorders are down, since hosts may be
// started after it or be gone for good. It compares their evidence with the position
// from which it resumed when each first answers, before it overwrites that evidence.

// expectLateEvidence notes that the member resumes from position without a read quorum of the recorders.
func (m *Member) expectLateEvidence(position logPosition) {
	if len(m.ListMembers()) == 1 {
		for _, recorder := range listRecorders(m.progress.Get().Recorders) {
			m.unreadRecorders.Store(recorder.Name, position)
		}
	}
}

// checkLateEvidence returns nil if the evidence of recorder may be overwritten. If it
// proves a rollback, s stops serving.
func (m *Member) checkLateEvidence(ctx context.Context, s *store.Store, recorder *clusterv1.NodeEndpoint) error {
	if _, isUnread := m.unreadRecorders.Load(recorder.Name); !isUnread {
		return nil
	}
	recorded, err := m.readProgress(ctx, recorder)
	if err != nil {
		return err
	}
	// A concurrent round, or a controller that has joined since, may have written what was read.
	position, isUnread := m.unreadRecorders.Load(recorder.Name)
	if isUnread && recorded.ClusterId == m.progress.Get().ClusterId {
		if defect := checkPosition(position.(logPosition), recorded); defect != nil {
			return errors.Join(defect, s.MarkRolledBack(ctx, fmt.Sprintf("according to node %q, %v", recorder.Name, defect)))
		}
	}
	m.unreadRecorders.Delete(recorder.Name)
	return nil
}
