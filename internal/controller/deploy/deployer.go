// Package deploy changes service records: deploy, rollback, traffic split and delete.
//
// A change has these steps: make the artifact durable, make the snapshot, commit
// one transaction, push the record to the service's hosts, acknowledge. A crash
// before the commit leaves only garbage. After it, the feed delivers the record
// anyway, and a repeated request on any controller finds its idempotency key and
// resumes at the push.
package deploy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/controller/artifacts"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/events"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/usage"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// retainedOperationCount is the number of idempotency keys that each service remembers.
	retainedOperationCount = 128
	operationHashLength    = 12
)

// The steps that a ProgressFunc receives.
const (
	// StepMerge is reported for each value that the deploy removes or resets.
	StepMerge    = "merge"
	StepStore    = "store"
	StepSnapshot = "snapshot"
	StepCommit   = "commit"
	StepPush     = "push"
)

// ProgressFunc is called at the start of each step. Steps repeat after a concurrent change.
type ProgressFunc func(step, message string)

// Config configures a Deployer.
type Config struct {
	Store      *store.Store
	Catalog    *catalog.Catalog
	Repository *artifacts.Repository
	Hosts      *hostpool.Pool
	Usage      *usage.Ledger
	DataKey    *seal.Key
	// HashKey is the secret key of snapshot keys and request hashes.
	HashKey []byte
	// ListOutdatedControllers returns the members that have not confirmed their support of version.StoreFormat.
	ListOutdatedControllers func(context.Context) []string
	Metrics                 prometheus.Registerer
}

// Deployer is safe for concurrent use. Its callers call store.Store.Sync first.
type Deployer struct {
	config      Config
	stepSeconds *prometheus.HistogramVec
}

// New returns a deployer and registers its metrics.
func New(config Config) *Deployer {
	stepSeconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "cirrus_controller_deploy_step_seconds",
		Help:    "Duration of the steps of a deploy. The step push lasts from the commit to the acknowledgement.",
		Buckets: prometheus.ExponentialBuckets(0.1/128, 2, 18),
	}, []string{"step"})
	config.Metrics.MustRegister(stepSeconds)
	return &Deployer{config: config, stepSeconds: stepSeconds}
}

// idempotentRequest is a request message of the public API.
type idempotentRequest interface {
	proto.Message
	GetIdempotencyKey() string
}

// attempt is one try to commit a change.
type attempt struct {
	// isRollback is set by a rollback to a revision older than the primary one.
	isRollback bool
	// record is a private copy. It is a tombstone if the service does not exist.
	record   *clusterv1.ServiceRecord
	txn      *store.Transaction
	progress ProgressFunc
	// projectID is ProjectRecord.id at the start of the change.
	projectID string
}

func (a *attempt) getNextRevision() uint64 { return a.record.LastRevision + 1 }

// checkProject keeps a change that outlasts its project out of a later project with the same name.
func (a *attempt) checkProject(project *controllerv1.ProjectRecord) error {
	if project.GetId() != a.projectID {
		return rpcerror.NewFailedPrecondition("the project of service %q was deleted during the change", a.record.Key)
	}
	return nil
}

// planFunc changes a.record, does the work that must precede the commit, and
// returns the revision that the response names.
type planFunc func(a *attempt) (revision uint64, err error)

func (d *Deployer) runStep(progress ProgressFunc, step, message string, work func() error) error {
	if progress != nil {
		progress(step, message)
	}
	defer prometheus.NewTimer(d.stepSeconds.WithLabelValues(step)).ObserveDuration()
	return work()
}

// applyChange returns once no host admits requests under an older record. progress may be nil.
func (d *Deployer) applyChange(ctx context.Context, key string, request idempotentRequest, progress ProgressFunc, plan planFunc) (revision uint64, err error) {
	s := d.config.Store
	project, _ := naming.SplitKey(key)
	projectID := s.Projects.Get(project).GetId()
	err = store.RetryConflicts(ctx, func() (err error) {
		record := cmp.Or(s.Services.Get(key), &clusterv1.ServiceRecord{Key: key, Deleted: true})
		a := &attempt{record: record, txn: s.Begin(), progress: progress, projectID: projectID}
		if err = a.checkProject(s.Projects.Get(project)); err == nil {
			revision, err = d.commitChange(ctx, a, request, plan)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return revision, d.runStep(progress, StepPush, "updating the hosts", func() error { return d.PushRecord(ctx, key) })
}

func (d *Deployer) commitChange(ctx context.Context, a *attempt, request idempotentRequest, plan planFunc) (uint64, error) {
	s, key := d.config.Store, a.record.Key
	// Specs and operations change only together with the record, and are read after
	// it, so this condition covers them too.
	s.Services.Expect(a.txn, key, a.record.StoreRevision)
	operation, isCommitted, log, err := d.findOperation(ctx, a, request)
	if err != nil || isCommitted {
		return operation.GetRevision(), err
	}
	if operation.Revision, err = plan(a); err != nil {
		return 0, err
	}
	if log != nil {
		s.Operations.Put(a.txn, key, log)
	}
	a.record.Generation = 0
	s.Services.Put(a.txn, key, a.record)
	s.ServiceEvents.Append(a.txn, events.DescribeServiceChange(request, a.record, naming.Revision(operation.Revision)))
	return operation.Revision, d.runStep(a.progress, StepCommit, "committing the change", func() error {
		_, err := a.txn.Commit(ctx)
		if errors.Is(err, store.ErrUnavailable) {
			return rpcerror.NewUnavailable("the change may or may not have been committed: %w", errors.Unwrap(err))
		}
		return err
	})
}

// findOperation returns the committed operation with the request's idempotency key.
// Otherwise it returns a new one, and, if there is a key, the log that includes it.
func (d *Deployer) findOperation(ctx context.Context, a *attempt, request idempotentRequest) (operation *controllerv1.Operation, isCommitted bool, log *controllerv1.OperationLog, err error) {
	if request.GetIdempotencyKey() == "" {
		return &controllerv1.Operation{}, false, nil, nil
	}
	requestHash, err := d.hashMessage(request)
	if err != nil {
		return nil, false, nil, err
	}
	if log, err = d.config.Store.Operations.Read(ctx, a.record.Key); err != nil {
		return nil, false, nil, err
	}
	keyHash := sha256.Sum256([]byte(a.projectID + request.GetIdempotencyKey()))
	operation = &controllerv1.Operation{KeyHash: keyHash[:operationHashLength], RequestHash: requestHash[:operationHashLength]}
	for _, committed := range log.GetOperations() {
		if !bytes.Equal(committed.KeyHash, operation.KeyHash) {
			continue
		}
		if !bytes.Equal(committed.RequestHash, operation.RequestHash) {
			return nil, false, nil, rpcerror.NewInvalidArgument("idempotency_key %.80q was used for a different request", request.GetIdempotencyKey())
		}
		// The log may be newer than a.record. The check below and the push need the record of that commit.
		if err := d.config.Store.WaitForRevision(ctx, log.StoreRevision); err != nil {
			return nil, false, nil, err
		}
		a.record = d.config.Store.Services.Get(a.record.Key)
		// A retry must not create the service again, and a new deploy must not be acknowledged without effect.
		if committed.Revision != 0 && (a.record.Deleted || committed.Revision < a.record.FirstRevision) {
			return nil, false, nil, rpcerror.NewFailedPrecondition("idempotency_key %.80q was used for a service that has since been deleted", request.GetIdempotencyKey())
		}
		return committed, true, nil, nil
	}
	operations := append(log.GetOperations(), operation)
	return operation, false, &controllerv1.OperationLog{Operations: operations[max(0, len(operations)-retainedOperationCount):]}, nil
}

// sleepFor reports false if ctx ends first.
func sleepFor(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
