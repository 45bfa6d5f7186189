package deploy

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/events"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// Deploy creates a revision of the service with the given key, and returns its number.
func (d *Deployer) Deploy(ctx context.Context, key string, request *cirrusv1.DeployRequest, progress ProgressFunc) (uint64, error) {
	project, _ := naming.SplitKey(key)
	// These outlive an attempt, so that a conflict does not repeat the build.
	var newScope, preparedSnapshotKey string
	var start *hostv1.StartDecision
	newServiceID := max(rand.Uint64(), 1)
	return d.applyChange(ctx, key, request, progress, func(a *attempt) (uint64, error) {
		skipLostRevisions(a.record, d.config.Store.Cluster.Get(store.SingletonKey))
		spec, err := d.planSpec(ctx, a, project, request)
		if err != nil {
			return 0, err
		}
		isRedeploy := !a.record.Deleted && request.ArtifactDigest != ""
		if a.record.Deleted {
			a.record.ServiceId, a.record.ProjectId, a.record.FirstRevision = newServiceID, a.projectID, a.getNextRevision()
			if a.record.CreateRevision != 0 { // Zero would default to the creation of the key, which a delete keeps.
				a.record.CreateRevision = d.config.Store.GetRevision() + 1
			}
		}
		projectID := naming.ResolveProjectID(key, a.record.ProjectId)
		newScope = cmp.Or(newScope, newSnapshotScope(key, a.getNextRevision(), request.IdempotencyKey))
		boot, err := d.planBoot(a.record, spec, request, newScope)
		if err != nil {
			return 0, err
		}
		var releaseVerification func()
		err = d.runStep(progress, StepStore, "storing the files", func() (err error) {
			releaseVerification, err = d.persistFiles(ctx, a.txn, projectID, spec)
			return err
		})
		if err != nil {
			return 0, err
		}
		defer releaseVerification()
		revision := appendRevision(a.record, spec, boot.SnapshotKey)
		if boot.SnapshotKey != preparedSnapshotKey {
			boot.ChecksSystemFiles = isRedeploy && spec.Settings.GetShareSnapshot()
			start, err = d.prepareCurrentSnapshot(ctx, a, revision, spec, boot)
			if err != nil {
				events.RecordFailedDeploy(ctx, d.config.Store, key, err)
				return 0, err
			}
			preparedSnapshotKey = FindRevision(a.record, revision).SnapshotKey
		}
		spec.StartMode, spec.StartModeReason = start.GetMode(), start.GetReason()
		spec.WakeNanos = int64(start.GetWakeDuration().AsDuration())
		spec.BuildWarnings = start.GetWarnings()
		if request.NoTraffic {
			a.record.PreviewRevisions = append(a.record.PreviewRevisions, revision)
		} else {
			if err := d.putCurrentSecrets(ctx, a, newFullTraffic(revision), spec); err != nil {
				return 0, err
			}
			assignTraffic(a.record, newFullTraffic(revision), spec.Settings)
		}
		d.config.Store.Specs.Put(a.txn, store.FormatSpecKey(key, revision), spec)
		if err := d.pruneSpecs(ctx, a, spec); err != nil {
			return 0, err
		}
		return revision, d.config.Repository.AddReference(a.txn, projectID, spec.ArtifactDigest)
	})
}

// planSpec returns the validated spec of the new revision.
func (d *Deployer) planSpec(ctx context.Context, a *attempt, project string, request *cirrusv1.DeployRequest) (*controllerv1.RevisionSpec, error) {
	quota := d.config.Store.Projects.Get(project).GetQuota()
	defaults := limitToQuota(newDefaultSettings(), quota)
	base := initializeSpec(&controllerv1.RevisionSpec{Settings: defaults}, 0)
	var err error
	switch {
	case !a.record.Deleted:
		base, err = d.readBaseSpec(ctx, a.record)
	case request.ArtifactDigest == "":
		err = catalog.CheckLive(a.record.Key, a.record)
	case request.NoTraffic:
		err = rpcerror.NewInvalidArgument("no_traffic needs an earlier revision to keep the traffic, and service %q has none", a.record.Key)
	default:
		err = d.reserveService(a, project)
	}
	if err != nil {
		return nil, err
	}
	secrets, err := d.readCurrentSecrets(ctx, a.record.Key)
	if err != nil {
		return nil, err
	}
	mergeSecrets(base, secrets)
	pruneSecretVersions(base) // The service's current secrets have the earlier removals.
	applyConfigFile(a, base, request, defaults)
	resetForcedCloning(a, base, request)
	spec, err := d.mergeSpec(project, base, request, a.getNextRevision())
	if err != nil {
		return nil, err
	}
	if err := d.checkPossibleRemovals(ctx, a.record, secrets, spec); err != nil {
		return nil, err
	}
	return spec, checkQuota(spec.Settings, quota)
}

// Rollback gives all traffic to an earlier revision, and returns its number.
func (d *Deployer) Rollback(ctx context.Context, key string, request *cirrusv1.RollbackRequest) (uint64, error) {
	return d.applyChange(ctx, key, request, nil, func(a *attempt) (revision uint64, err error) {
		if err := catalog.CheckLive(key, a.record); err != nil {
			return 0, err
		}
		if request.Revision != "" {
			revision, err = resolveRevision(a.record, request.Revision)
		} else if revision = findRollbackTarget(a.record); revision == 0 {
			err = rpcerror.NewFailedPrecondition("service %q has no earlier revision to roll back to", key)
		}
		if err != nil {
			return 0, err
		}
		abandoned := a.record.Traffic
		a.isRollback = revision < FindPrimaryRevision(abandoned)
		err = d.planTraffic(ctx, a, newFullTraffic(revision))
		// A second rollback goes further back, and does not return to an abandoned revision.
		// A request that names a newer revision rolls forward, and abandons no older one.
		a.record.RollbackStack = slices.DeleteFunc(a.record.RollbackStack, func(entry uint64) bool {
			return GetTrafficPercent(abandoned, entry) > 0 && (entry > revision || request.Revision == "")
		})
		return revision, err
	})
}

// SetTraffic splits new connections between retained revisions, and returns the split of request.
func (d *Deployer) SetTraffic(ctx context.Context, key string, request *cirrusv1.SetTrafficRequest) ([]*clusterv1.TrafficTarget, error) {
	_, err := d.applyChange(ctx, key, request, nil, func(a *attempt) (uint64, error) {
		if err := catalog.CheckLive(key, a.record); err != nil {
			return 0, err
		}
		traffic, err := resolveTraffic(request.Traffic, func(text string) (uint64, error) { return resolveRevision(a.record, text) })
		if err != nil {
			return 0, err
		}
		return FindPrimaryRevision(traffic), d.planTraffic(ctx, a, traffic)
	})
	if err != nil {
		return nil, err
	}
	// The record may have another split by now, and may no longer retain these revisions.
	return resolveTraffic(request.Traffic, parseRevision)
}

// planTraffic makes sure that each revision that gains traffic still has its snapshot.
func (d *Deployer) planTraffic(ctx context.Context, a *attempt, traffic []*clusterv1.TrafficTarget) error {
	for _, target := range traffic {
		if GetTrafficPercent(a.record.Traffic, target.Revision) > 0 {
			continue
		}
		boot, err := d.ReadBootSpec(ctx, a.record, target.Revision)
		if err == nil {
			_, err = d.prepareSnapshot(ctx, a, target.Revision, boot)
		}
		if err != nil {
			return err
		}
	}
	spec, err := d.ReadSpec(ctx, a.record, FindPrimaryRevision(traffic))
	if err != nil {
		return err
	}
	if err := d.putCurrentSecrets(ctx, a, traffic, nil); err != nil {
		return err
	}
	assignTraffic(a.record, traffic, spec.Settings)
	project, _ := naming.SplitKey(a.record.Key)
	return checkQuota(spec.Settings, d.config.Store.Projects.Get(project).GetQuota())
}

// Delete replaces the service by a tombstone. deleteDependents adds further writes to the transaction.
func (d *Deployer) Delete(ctx context.Context, key string, request *cirrusv1.DeleteServiceRequest, deleteDependents func(txn *store.Transaction, record *clusterv1.ServiceRecord)) error {
	_, err := d.applyChange(ctx, key, request, nil, func(a *attempt) (uint64, error) {
		if err := catalog.CheckLive(key, a.record); err != nil {
			return 0, err
		}
		for _, revision := range a.record.Revisions {
			d.config.Store.Specs.Delete(a.txn, store.FormatSpecKey(key, revision.Revision))
		}
		d.config.Store.Specs.Delete(a.txn, formatSecretsKey(key))
		deleteDependents(a.txn, a.record)
		a.record = &clusterv1.ServiceRecord{
			Key:            key,
			Deleted:        true,
			CapVersion:     a.record.CapVersion + 1,
			LastRevision:   a.record.LastRevision,
			CreateRevision: a.record.CreateRevision,
			MovedDomains:   a.record.MovedDomains,
		}
		return 0, nil
	})
	return err
}

// ReadSpec returns the spec of a revision in record. If a later change has pruned
// the revision, the error is store.ErrConflict with connect.CodeUnavailable.
func (d *Deployer) ReadSpec(ctx context.Context, record *clusterv1.ServiceRecord, revision uint64) (*controllerv1.RevisionSpec, error) {
	spec, err := d.readStoredSpec(ctx, record.Key, revision)
	if err != nil {
		return nil, err
	}
	// An earlier release stored no value for the settings that were added since.
	settings := newDefaultSettings()
	overrideSettings(settings, spec.Settings)
	spec.Settings = settings
	if settings.GetStartMode() == startModeAuto && spec.StartMode == startModeClone { // Earlier releases cloned in that mode.
		spec.StartMode, spec.StartModeReason = startModeBoot, autoBootReason
	}
	return initializeSpec(spec, revision), nil
}

func (d *Deployer) readStoredSpec(ctx context.Context, serviceKey string, revision uint64) (*controllerv1.RevisionSpec, error) {
	spec, err := d.config.Store.Specs.Read(ctx, store.FormatSpecKey(serviceKey, revision))
	if err == nil && spec == nil {
		err = connect.NewError(connect.CodeUnavailable, store.ErrConflict)
	}
	return spec, err
}

// ReadBootSpec returns what a host needs to build the snapshot of a revision.
func (d *Deployer) ReadBootSpec(ctx context.Context, record *clusterv1.ServiceRecord, revision uint64) (*hostv1.BootSpec, error) {
	retained := FindRevision(record, revision)
	if retained == nil {
		return nil, rpcerror.NewNotFound("service %q has no revision %s", record.GetKey(), naming.Revision(revision))
	}
	spec, err := d.ReadSpec(ctx, record, revision)
	if err != nil {
		return nil, err
	}
	boot, err := d.buildBootSpec(record, spec)
	if err != nil {
		return nil, err
	}
	// The encoding that the key hashes may differ between versions of this program.
	boot.SnapshotKey = retained.SnapshotKey
	return boot, nil
}
