package suspension

import (
	"errors"
	"slices"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/model/naming"
)

var (
	errNoTraffic = errors.New("the revision has no traffic")
	errDisabled  = errors.New("suspend is never, or start_mode is not auto")
)

// catalogRecords implements suspension.Records.
type catalogRecords struct{ catalog *catalog.Catalog }

func (r catalogRecords) FindShard(key string) *escrow.Shard {
	if _, record := r.catalog.FindService(key); record != nil {
		return new(core.ConvertShard(record))
	}
	return nil
}

func (r catalogRecords) CheckRevision(key string, number naming.Revision) error {
	revisions, _ := r.catalog.FindService(key)
	switch index := slices.IndexFunc(revisions, func(revision catalog.Revision) bool { return revision.Number == number }); {
	case index < 0:
		return suspension.ErrUnknownRevision
	case !revisions[index].HasTraffic():
		return errNoTraffic
	case revisions[index].GetSettings().SuspendMode == clusterv1.SuspendMode_SUSPEND_MODE_NEVER:
		return errDisabled
	}
	return nil
}

// checkStartDecision returns why the instances that start as start says are not suspended, or nil.
func checkStartDecision(mode clusterv1.SuspendMode, start driver.StartDecision) error {
	switch {
	case mode == clusterv1.SuspendMode_SUSPEND_MODE_ALWAYS:
	case mode == clusterv1.SuspendMode_SUSPEND_MODE_NEVER:
		return errDisabled
	case start.FailsAfterSleep:
		return errors.New("the app misbehaves after a long sleep")
	case start.Mode == driver.StartClone:
		return errors.New("each wake starts a clone")
	}
	return nil
}

func (m *Manager) isSuspensionForced(identity Identity) bool {
	revision, exists := m.config.Catalog.FindRevision(identity.ServiceKey, identity.Revision)
	return exists && revision.SuspendMode == clusterv1.SuspendMode_SUSPEND_MODE_ALWAYS
}
