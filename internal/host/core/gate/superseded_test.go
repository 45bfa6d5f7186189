package gate

import (
	"testing"

	"github.com/stretchr/testify/require"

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
