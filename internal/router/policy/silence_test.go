package policy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestSentToAnAlreadySilentHostFailsOver(t *testing.T) {
	f := newFixture()
	for _, host := range f.table.ListReplicas("app") {
		f.scheduler.HandleSilenceEnd(host)
	}
	f.silentHosts["h0"] = true
	f.scheduler.HandleSilenceStart(f.table.GetHost("h0"))
	request := f.submitRequests(1)[0]
	require.Equal(t, "h0", request.hostName)
	f.advanceClock(maxStallDuration + retryInterval)
	require.Equal(t, "h1", request.hostName)
}
