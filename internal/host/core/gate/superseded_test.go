package gate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestRejectsSupersededAppliesOnlyToARevisionWithoutTraffic(t *testing.T) {
	f := newFixture(t, 10, 10)
	request := Request{Acquire: session.Acquire{Service: "app", Revision: 1, RejectsSuperseded: true}}
	f.setWeights(1, 50, 50)
	require.Equal(t, Pending, f.Acquire(f.service, request, f.now).Status)

	f.setWeights(1, 0, 100)
	decision := f.Acquire(f.service, request, f.now)
	require.Equal(t, Rejected, decision.Status)
	require.Equal(t, session.RetryUnpinned, decision.Retry)
}

func TestConnectionOfAPrunedRevisionReachesNoOtherRevision(t *testing.T) {
	f := newFixture(t, 1, 1)
	weights := make([]uint16, retention.RevisionCount)
	weights[len(weights)-1] = 100
	f.setWeights(2, weights...)
	decision := f.Acquire(f.service, Request{Acquire: session.Acquire{Revision: 1}}, f.now)
	require.Equal(t, failure.Unavailable, decision.Code)
	require.Equal(t, session.RetryNever, decision.Retry)
}
