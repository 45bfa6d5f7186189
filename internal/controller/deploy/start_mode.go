package deploy

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/hostpool"
)

const (
	startModeAuto  = "auto"
	startModeClone = "clone"
	startModeBoot  = "boot"

	autoBootReason = "start_mode is auto"

	describeSnapshotTimeout = time.Second

	// sharedScopePrefix precedes the generation of a project's scope. Generation 0 is the empty scope.
	sharedScopePrefix = "shared:"
)

func checkStartMode(mode string) error {
	if !slices.Contains([]string{startModeAuto, startModeClone, startModeBoot}, mode) {
		return fmt.Errorf("start_mode %.40q is not one of %q, %q and %q", mode, startModeAuto, startModeClone, startModeBoot)
	}
	return nil
}

// resetForcedCloning keeps other files, or another command, from inheriting a start_mode that only their author can know to be safe.
func resetForcedCloning(a *attempt, base *controllerv1.RevisionSpec, request *cirrusv1.DeployRequest) {
	changesFiles := request.ArtifactDigest != "" && request.ArtifactDigest != base.ArtifactDigest
	changesCommand := len(request.Command) > 0 && !slices.Equal(request.Command, base.Command)
	if base.Settings.GetStartMode() == startModeClone && request.Settings.GetStartMode() == "" && (changesFiles || changesCommand) {
		base.Settings.StartMode = new(startModeAuto)
		a.reportMerge("resetting start_mode from clone to auto, because the files or the command changed")
	}
}

var suspendModes = map[string]clusterv1.SuspendMode{
	"auto":   clusterv1.SuspendMode_SUSPEND_MODE_AUTO,
	"always": clusterv1.SuspendMode_SUSPEND_MODE_ALWAYS,
	"never":  clusterv1.SuspendMode_SUSPEND_MODE_NEVER,
}

func checkSuspendMode(mode string) error {
	if _, isKnown := suspendModes[mode]; !isKnown {
		return fmt.Errorf(`suspend %.40q is not one of "auto", "always" and "never"`, mode)
	}
	return nil
}

// resolveSuspendMode applies an explicit start_mode to every wake, unless suspend is explicit too.
func resolveSuspendMode(settings *cirrusv1.Settings) clusterv1.SuspendMode {
	mode := suspendModes[settings.GetSuspend()]
	if mode == clusterv1.SuspendMode_SUSPEND_MODE_AUTO && settings.GetStartMode() != startModeAuto {
		return clusterv1.SuspendMode_SUSPEND_MODE_NEVER
	}
	return mode
}

// inheritSnapshotScope returns the scope in which spec, a change of base, first looks for a snapshot.
// A sharing service that has been restarted returns to the project's scope with its next artifact.
func inheritSnapshotScope(base, spec *controllerv1.RevisionSpec) string {
	if spec.Settings.GetShareSnapshot() && (!base.Settings.GetShareSnapshot() || spec.ArtifactDigest != base.ArtifactDigest) {
		return ""
	}
	return base.SnapshotScope
}

// newSnapshotScope returns a scope that only repetitions of one request share. The revision alone
// would not suffice: a deploy that does not commit leaves its snapshot, and its number to the next deploy.
func newSnapshotScope(serviceKey string, revision uint64, idempotencyKey string) string {
	hash := sha256.Sum256([]byte(cmp.Or(idempotencyKey, rand.Text())))
	return fmt.Sprintf("%s/%d/%x", serviceKey, revision, hash[:operationHashLength])
}

// planBoot returns the BootSpec of a new revision. It moves spec to newScope, which
// has no snapshot, if the app must boot again.
//
// Without share_snapshot, only a change of settings that the boot does not depend
// on keeps the snapshot. A deploy of equal files boots again, because the hosts'
// system files and the app's backing services may have changed.
func (d *Deployer) planBoot(record *clusterv1.ServiceRecord, spec *controllerv1.RevisionSpec, request *cirrusv1.DeployRequest, newScope string) (*hostv1.BootSpec, error) {
	boot, err := d.buildBootSpec(record, spec)
	if err != nil {
		return nil, err
	}
	currentKey := FindRevision(record, FindPrimaryRevision(record.Traffic)).GetSnapshotKey()
	isOwnSnapshotCurrent := !isSharedScope(spec.SnapshotScope) && request.ArtifactDigest == "" && boot.SnapshotKey == currentKey
	if !request.Restart && (spec.Settings.GetShareSnapshot() || isOwnSnapshotCurrent) {
		return boot, nil
	}
	spec.SnapshotScope = newScope
	return d.buildBootSpec(record, spec)
}

func isSharedScope(scope string) bool {
	return scope == "" || strings.HasPrefix(scope, sharedScopePrefix)
}

// prepareCurrentSnapshot is prepareSnapshot for a new revision. While its snapshot predates a change of the host's
// system files, it moves the revision to the next generation of the project's scope, which equal services then share.
func (d *Deployer) prepareCurrentSnapshot(ctx context.Context, a *attempt, revision uint64, spec *controllerv1.RevisionSpec, boot *hostv1.BootSpec) (*hostv1.StartDecision, error) {
	for {
		start, err := d.prepareSnapshot(ctx, a, revision, boot)
		if err != nil || !start.GetIsOutdated() {
			return start, err
		}
		generation, _ := strconv.Atoi(strings.TrimPrefix(spec.SnapshotScope, sharedScopePrefix)) // zero for any other scope
		spec.SnapshotScope = sharedScopePrefix + strconv.Itoa(generation+1)
		if boot, err = d.buildBootSpec(a.record, spec); err != nil {
			return nil, err
		}
		boot.ChecksSystemFiles, FindRevision(a.record, revision).SnapshotKey = true, boot.SnapshotKey
	}
}

// QueryStartDecision asks a replica how the instances of a revision start now. That
// can differ from the deploy's decision after a rebuild. It returns nil if no replica knows.
func (d *Deployer) QueryStartDecision(ctx context.Context, record *clusterv1.ServiceRecord, revision uint64, unreachableHosts []string) *hostv1.StartDecision {
	ctx, cancel := context.WithTimeout(ctx, describeSnapshotTimeout)
	defer cancel()
	request := &hostv1.DescribeSnapshotRequest{SnapshotKey: FindRevision(record, revision).GetSnapshotKey(), ServiceKey: record.Key, Revision: revision}
	for _, replica := range d.listActiveReplicas(record.Key) {
		if slices.Contains(unreachableHosts, replica.Name) {
			continue
		}
		var response *connect.Response[hostv1.StartDecision]
		err := d.config.Hosts.Call(ctx, replica.Name, func(ctx context.Context, client hostpool.Client) (err error) {
			response, err = client.DescribeSnapshot(ctx, connect.NewRequest(request))
			return err
		})
		if err == nil {
			return response.Msg
		}
	}
	return nil
}
