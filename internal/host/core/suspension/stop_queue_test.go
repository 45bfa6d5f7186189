package suspension

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/model/naming"
)

// onlyHost makes "host" the home of every service.
type onlyHost struct{}

func (onlyHost) FindShard(string) *escrow.Shard              { return &escrow.Shard{Home: "host"} }
func (onlyHost) CheckRevision(string, naming.Revision) error { return nil }

// limitedHost has a suspended instance of each service, and has found that their stops must wait for that of the first.
type limitedHost struct {
	*testing.T
	*State
	ids map[string]ID
}

func newLimitedHost(t *testing.T, keys ...string) *limitedHost {
	h := &limitedHost{t, New(Config{Name: "host", Records: onlyHost{}, MaxParallelStops: 2}), map[string]ID{}}
	h.SetAdmissionDeadline(time.Hour, true, 0)
	for _, key := range keys {
		h.ids[key] = h.requestStart(key)
		h.MarkIdle(h.ids[key], nil, 0)
		h.FinishSave(h.ids[key], map[string]int{"connected": 1}[key], 0)
	}
	h.TakeOutput(0)
	for index, key := range keys {
		h.StopSuspended(h.ids[key], errors.New("test"), 0)
		if index < 2 {
			h.requireResume(key)
		}
	}
	h.FinishResume(h.ids[keys[0]], Resumed, nil, 0)
	h.FinishResume(h.ids[keys[1]], Limited, errors.New("test"), 0)
	require.Equal(t, Stop, h.TakeOutput(0).Actions[0].Kind)
	return h
}

func (h *limitedHost) requestStart(key string) ID {
	id, err := h.RequestStart(Spec{Service: key, Revision: 1, IsSuspendable: true, Promise: escrow.Promise{IsHome: true}}, 0)
	require.NoError(h, err)
	return id
}

func (h *limitedHost) requireResume(key string) {
	h.Helper()
	var resumed []ID
	for _, action := range h.TakeOutput(0).Actions {
		if action.Kind == ResumeForStop {
			resumed = append(resumed, action.Instance)
		}
	}
	require.Equal(h, []ID{h.ids[key]}, resumed)
}

func TestEndOfAStopStartsTheMostUrgentWaitingOne(t *testing.T) {
	for name, startSuccessor := range map[string]func(*limitedHost){
		"local successor": func(h *limitedHost) { h.requestStart("succeeded") },
		"remote successor": func(h *limitedHost) {
			h.Receive("other", escrow.Message{Kind: escrow.KindStart, StartingService: "succeeded"}, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLimitedHost(t, "first", "plain", "connected", "succeeded")
			startSuccessor(h)
			exiting := "first"
			for _, expected := range []string{"succeeded", "connected", "plain"} {
				h.RemoveInstance(h.ids[exiting], 0)
				h.requireResume(expected)
				h.FinishResume(h.ids[expected], Resumed, nil, 0)
				exiting = expected
			}
		})
	}
}
