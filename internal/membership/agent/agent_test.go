package agent

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/membership"
)

func TestSlowOnStatusReceivesOnlyTheNewestDeadline(t *testing.T) {
	const renewalCount = 40
	timing := membership.DefaultTiming()
	published, resume := make(chan Status, renewalCount+1), make(chan struct{})
	agent := &Agent{
		config:     Config{OnStatus: func(status Status) { published <- status; <-resume }},
		registered: newEvent(),
		lease:      membership.NewLease(timing, membership.Identity{}),
	}
	var renewals sync.WaitGroup
	applied := make(chan struct{}, renewalCount+1)
	for index := range renewalCount + 1 {
		renewals.Go(func() {
			agent.updateLease(func(lease *membership.Lease) {
				sentAt := clockOrigin.Add(time.Duration(index) * time.Second)
				lease.ApplyRenewal(membership.RenewReply{Verdict: membership.Granted, Incarnation: 1}, sentAt)
				applied <- struct{}{}
			})
		})
		select {
		case <-applied:
		case <-time.After(20 * time.Second):
			require.FailNow(t, "timeout", "renewal %d waits for OnStatus", index)
		}
		if index == 0 {
			require.Equal(t, timing.SurvivalTimeout, (<-published).SurvivalDeadline)
		}
	}
	close(resume)
	renewals.Wait()
	require.Equal(t, renewalCount*time.Second+timing.SurvivalTimeout, (<-published).SurvivalDeadline)
	require.Empty(t, published)
}
