package nodes

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/internal/membership"
)

// heartbeatRetention is how long the heartbeat of an exited process occupies memory.
const heartbeatRetention = time.Minute

// heartbeatTable holds the arrival time of each process's latest renewal at this controller.
type heartbeatTable struct {
	mutex   sync.Mutex
	heardAt map[membership.Heartbeat]time.Time
}

func (t *heartbeatTable) recordHeartbeat(heartbeat membership.Heartbeat, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.heardAt == nil {
		t.heardAt = map[membership.Heartbeat]time.Time{}
	}
	t.heardAt[heartbeat] = now
}

func (t *heartbeatTable) listRecent(maxAge time.Duration) []*membershipv1.Heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	var recent []*membershipv1.Heartbeat
	for heartbeat, heardAt := range t.heardAt {
		if age := now.Sub(heardAt); age > heartbeatRetention {
			delete(t.heardAt, heartbeat)
		} else if age <= maxAge {
			recent = append(recent, &membershipv1.Heartbeat{
				Name: heartbeat.Name, ProcessId: heartbeat.ProcessID, WitnessVersion: heartbeat.WitnessVersion, AgeNanoseconds: age.Nanoseconds(),
			})
		}
	}
	return recent
}

// ListHeartbeats implements membershipv1connect.MembershipServiceHandler.
func (s *Service) ListHeartbeats(_ context.Context, request *connect.Request[membershipv1.ListHeartbeatsRequest]) (*connect.Response[membershipv1.ListHeartbeatsResponse], error) {
	return connect.NewResponse(&membershipv1.ListHeartbeatsResponse{Heartbeats: s.heartbeats.listRecent(time.Duration(request.Msg.MaxAgeNanoseconds))}), nil
}
