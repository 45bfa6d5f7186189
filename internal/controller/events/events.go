// Package events keeps the operators' log of what has happened to services and nodes.
//
// The event of a service, a host or a router is a part of the transaction that makes the change. It therefore costs
// no store revision, and is neither lost nor repeated when a controller fails. Services and nodes have separate
// bounds, so that a burst of deploys displaces no failure.
package events

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/retention"
)

// The values of Event.kind, which are stored.
const (
	kindDeploy       = "deploy"
	kindFailedDeploy = "failed_deploy"
	kindRollback     = "rollback"
	kindTraffic      = "traffic"
	kindPreview      = "preview"
	kindDelete       = "delete"

	kindJoin     = "join"
	kindStart    = "start"
	kindStop     = "stop"
	kindFailure  = "failure"
	kindRecovery = "recovery"
	kindDrain    = "drain"
	kindRemoval  = "removal"
	kindElection = "election"
)

var (
	serviceKinds = []string{kindDeploy, kindFailedDeploy, kindRollback, kindTraffic, kindPreview, kindDelete}
	nodeKinds    = []string{kindJoin, kindStart, kindStop, kindFailure, kindRecovery, kindDrain, kindRemoval, kindElection}
)

const (
	maxServiceEventCount = 100_000
	maxNodeEventCount    = 20_000
	trimInterval         = time.Minute
)

// List returns the last count events that match request, oldest first.
func List(ctx context.Context, s *store.Store, request *cirrusv1.ListEventsRequest, count int) ([]*cirrusv1.Event, error) {
	kind, contains := strings.ToLower(request.Kind), strings.ToLower(request.Contains)
	var tables []store.EventTable
	if kind == "" || slices.Contains(serviceKinds, kind) {
		tables = append(tables, s.ServiceEvents)
	}
	if kind == "" || slices.Contains(nodeKinds, kind) {
		tables = append(tables, s.NodeEvents)
	}
	if len(tables) == 0 {
		return nil, rpcerror.NewInvalidArgument("kind %.40q is not one of %q", request.Kind, slices.Concat(serviceKinds, nodeKinds))
	}
	isMatch := func(event *cirrusv1.Event) bool {
		texts := []string{event.Project + "/" + event.Service, event.Node, event.Message, event.TokenId, event.TokenDescription}
		return (kind == "" || event.Kind == kind) &&
			slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(strings.ToLower(text), contains) })
	}
	var merged []*cirrusv1.Event
	for _, table := range tables {
		matches, err := table.ReadLatest(ctx, request.Since.AsTime(), count, isMatch)
		if err != nil {
			return nil, err
		}
		merged = append(merged, matches...)
	}
	slices.SortStableFunc(merged, func(a, b *cirrusv1.Event) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	return merged[max(0, len(merged)-count):], nil
}

// RunTrimming bounds the log while this controller leads. It returns nil when ctx ends.
func RunTrimming(ctx context.Context, s *store.Store) error {
	for ticks := time.Tick(trimInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if !s.IsLeader() {
			continue
		}
		err := errors.Join(s.ServiceEvents.Trim(ctx, maxServiceEventCount), s.NodeEvents.Trim(ctx, maxNodeEventCount), expireLostDisks(ctx, s))
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot delete old events", "error", err)
		}
	}
}

func expireLostDisks(ctx context.Context, s *store.Store) error {
	for _, record := range s.LostDisks.List() {
		if time.Since(time.UnixMilli(record.TimeUnixMillis)) > retention.Metrics {
			txn := s.Begin()
			s.LostDisks.Expect(txn, record.Name, record.StoreRevision)
			s.LostDisks.Delete(txn, record.Name)
			if _, err := txn.Commit(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
