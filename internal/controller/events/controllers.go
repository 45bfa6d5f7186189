package events

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/util/version"
)

const (
	controllerPollInterval = 2 * time.Second
	// maxUnwrittenCount bounds the events that wait for the store.
	maxUnwrittenCount = 100
	problemSilent     = "does not answer"
)

// ControllerWatcher records the events of controllers, whose state has no record in the store.
// Each controller reports its own start, and the leader reports its election and the state of the others.
type ControllerWatcher struct {
	Store  *store.Store
	Member *quorum.Member

	// problems has each member's problem at the last poll, or "". It is nil while this controller does not lead.
	problems  map[string]string
	unwritten []*cirrusv1.Event
}

// Run returns nil when ctx ends.
func (w *ControllerWatcher) Run(ctx context.Context) error {
	w.addEvent(kindStart, w.Member.GetName(), "started with version "+version.Get())
	for ticks := time.Tick(controllerPollInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if w.Store.IsLeader() {
			w.compareProblems(w.pollProblems(ctx))
		} else {
			w.problems = nil
		}
		// A write to a store that was rolled back would bring its revision closer to that of the evidence.
		if len(w.unwritten) > 0 && w.Member.ConfirmStore(ctx, w.Store) == nil {
			txn := w.Store.Begin()
			for _, event := range w.unwritten {
				w.Store.NodeEvents.Append(txn, proto.CloneOf(event))
			}
			if _, err := txn.Commit(ctx); err == nil {
				w.unwritten = nil
			}
		}
	}
}

func (w *ControllerWatcher) addEvent(kind, name, message string) {
	if len(w.unwritten) < maxUnwrittenCount {
		w.unwritten = append(w.unwritten, &cirrusv1.Event{Time: timestamppb.Now(), Kind: kind, Node: name, Message: message})
	}
}

func (w *ControllerWatcher) pollProblems(ctx context.Context) map[string]string {
	statuses, problems := w.Member.PollPeers(ctx, false), map[string]string{}
	for _, member := range w.Member.ListMembers() {
		switch status := statuses[member.Name]; {
		case status == nil:
			problems[member.Name] = problemSilent
		case status.Problem != "" && !member.IsLearner:
			problems[member.Name] = fmt.Sprintf("is unhealthy: %.200s", status.Problem)
		default:
			problems[member.Name] = ""
		}
	}
	return problems
}

func (w *ControllerWatcher) compareProblems(problems map[string]string) {
	if w.problems == nil {
		w.addEvent(kindElection, w.Member.GetName(), "leads the controllers")
	}
	for _, name := range slices.Sorted(maps.Keys(problems)) {
		switch previous, current := w.problems[name], problems[name]; {
		case current == "" && previous != "":
			w.addEvent(kindRecovery, name, "is healthy again")
		case current != "" && (previous == "" || (previous == problemSilent) != (current == problemSilent)):
			w.addEvent(kindFailure, name, current)
		}
	}
	for name := range w.problems {
		if _, isMember := problems[name]; !isMember {
			w.addEvent(kindRemoval, name, "is removed")
		}
	}
	w.problems = problems
}
