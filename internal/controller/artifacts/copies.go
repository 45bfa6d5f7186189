package artifacts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/rpcerror"
)

// This file maintains one invariant: a majority of the voters has a complete copy of each
// artifact that a revision uses. A deploy, a promotion and a removal could each break it.

const stragglerTimeout = time.Minute

var errNotRepaired = errors.New("the controller is checking its copies of the artifacts")

func (r *Repository) listVoters() []*controllerv1.Member {
	return slices.DeleteFunc(slices.Clone(r.config.ListMembers()), (*controllerv1.Member).GetIsLearner)
}

// copyToMajority returns once a majority has verified its copy. The others continue for stragglerTimeout.
func (r *Repository) copyToMajority(ctx context.Context, project, digest string, blobs []string) error {
	copyContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	defer time.AfterFunc(stragglerTimeout, cancel)
	voters := r.listVoters()
	results := make(chan error, len(voters))
	for _, voter := range voters {
		go func() { results <- r.requestCopy(copyContext, voter, project, digest, blobs) }()
	}
	var failures error
	copyCount, code := 0, connect.CodeUnavailable
	for range voters {
		err := <-results
		if err == nil {
			copyCount++
		}
		if 2*copyCount > len(voters) {
			return nil
		}
		failures = errors.Join(failures, err)
		if connect.CodeOf(err) == connect.CodeResourceExhausted {
			code = connect.CodeResourceExhausted
		}
	}
	return rpcerror.New(code, "only %d of %d controllers stored the artifact: %w", copyCount, len(voters), failures)
}

func (r *Repository) requestCopy(ctx context.Context, voter *controllerv1.Member, project, digest string, blobs []string) (err error) {
	if voter.Name == r.config.Identity.Name {
		err = r.copyToDisk(ctx, project, digest, blobs)
	} else {
		_, err = r.newPeerClient(voter).CopyArtifact(ctx, connect.NewRequest(&controllerv1.CopyArtifactRequest{Project: project, Digest: digest}))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", voter.Name, err)
	}
	return nil
}

// CopyArtifact implements controllerv1connect.RepositoryServiceHandler.
func (r *Repository) CopyArtifact(ctx context.Context, request *connect.Request[controllerv1.CopyArtifactRequest]) (*connect.Response[controllerv1.CopyArtifactResponse], error) {
	// The caller received the upload.
	isCaller := func(member *controllerv1.Member) bool { return member.Name == node.GetCaller(ctx).Name }
	r.preferredPeer.Store(int64(max(0, slices.IndexFunc(r.config.ListMembers(), isCaller))))
	blobs, _, err := r.ListBlobs(ctx, request.Msg.Project, request.Msg.Digest)
	if err == nil {
		err = r.copyToDisk(ctx, request.Msg.Project, request.Msg.Digest, blobs)
	}
	return connect.NewResponse(&controllerv1.CopyArtifactResponse{}), err
}

// WaitForCopies returns nil once this disk has every artifact in use, so that a learner may
// become a voter. It does not wait for a blob that every other controller denies having.
func (r *Repository) WaitForCopies(ctx context.Context) error {
	for delay := startRetryInterval; ; delay = min(2*delay, repairRetryInterval) {
		err := r.Maintain(ctx, false)
		if err == nil {
			err = r.findRepairError(func(err error) bool { return connect.CodeOf(err) != connect.CodeNotFound })
		}
		if err == nil {
			return nil
		}
		slog.Warn("this controller stays a learner until it has every artifact", "error", err)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
	}
}

// CheckCopies returns an error if this disk lacks an artifact in use that it could have fetched.
// A blob that no controller supplies does not count, or it would make all of them unready.
func (r *Repository) CheckCopies() error {
	return r.findRepairError(func(err error) bool { return !errors.Is(err, errBlobMissing) })
}

func (r *Repository) findRepairError(isRelevant func(error) bool) error {
	r.mutex.Lock()
	hasRepairedAll, repairErrors := r.hasRepairedAll, maps.Clone(r.repairErrors)
	r.mutex.Unlock()
	if !hasRepairedAll {
		return errNotRepaired
	}
	maps.DeleteFunc(repairErrors, func(key string, err error) bool {
		return !isRelevant(err) || !r.isReferenced(key)
	})
	for _, err := range repairErrors {
		return fmt.Errorf("%d of the artifacts in use cannot be stored on this controller: %w", len(repairErrors), err)
	}
	return nil
}

// RepairArtifacts implements controllerv1connect.RepositoryServiceHandler.
func (r *Repository) RepairArtifacts(ctx context.Context, _ *connect.Request[controllerv1.RepairArtifactsRequest]) (*connect.Response[controllerv1.RepairArtifactsResponse], error) {
	if _, err := r.repairAll(ctx, false); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return connect.NewResponse(&controllerv1.RepairArtifactsResponse{IncompleteKeys: slices.Collect(maps.Keys(r.repairErrors))}), nil
}

// CheckRemoval makes the voters other than member repair their copies, and returns
// an error unless a majority of them then has each artifact in use.
func (r *Repository) CheckRemoval(ctx context.Context, member *controllerv1.Member) error {
	if member.IsLearner {
		return nil // Its copies are not counted.
	}
	voters := slices.DeleteFunc(r.listVoters(), func(voter *controllerv1.Member) bool { return voter.Id == member.Id })
	keys := r.config.Store.Artifacts.ListKeys()
	answerCount, incompleteCounts := r.requestRepairs(ctx, voters)
	keys = slices.DeleteFunc(keys, func(key string) bool {
		return 2*(answerCount-incompleteCounts[key]) > len(voters) || r.config.Store.Artifacts.Get(key).GetInBucket() || !r.isReferenced(key)
	})
	if len(keys) == 0 {
		return nil
	}
	example := slices.Min(keys)
	return rpcerror.NewFailedPrecondition("removing controller %q leaves too few copies of %d of the artifacts: %s is on %d of the %d other controllers; "+
		"restart %[1]q or add a controller with enough disk space, or use --force", member.Name, len(keys), example, answerCount-incompleteCounts[example], len(voters))
}

// requestRepairs returns how many voters answered and, by key, how many of those lack an artifact.
func (r *Repository) requestRepairs(ctx context.Context, voters []*controllerv1.Member) (answerCount int, incompleteCounts map[string]int) {
	incompleteCounts = map[string]int{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, voter := range voters {
		group.Go(func() {
			response, err := r.newPeerClient(voter).RepairArtifacts(ctx, connect.NewRequest(&controllerv1.RepairArtifactsRequest{}))
			if err != nil {
				slog.Warn("cannot count the artifacts of a controller", "controller", voter.Name, "error", err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			answerCount++
			for _, key := range response.Msg.IncompleteKeys {
				incompleteCounts[key]++
			}
		})
	}
	group.Wait()
	return answerCount, incompleteCounts
}
