package gate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// Until a deploy is acknowledged, one host can pin a connection to a revision that another has not received.
func TestStaleRecordDoesNotUnpinANewerRevision(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.setWeights(1, 0, 100)
	decision := f.Acquire(f.service, Request{Acquire: session.Acquire{Revision: 3}}, f.now)
	require.Equal(t, failure.Unavailable, decision.Code)
	require.Equal(t, session.RetryElsewhere, decision.Retry)
}
