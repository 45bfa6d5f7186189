package escrow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/gate"
)

func TestMessagesSurviveEncoding(t *testing.T) {
	messages := []Message{
		{Kind: KindGrant, Shard: 1, Ballot: Ballot{2, 3}, HolderIncarnation: 4, ShardVersion: 5, Grants: []Grant{
			{"app.project", grantState{1<<63 + 1, 2, 3, true, true, gate.Signals{
				IsWatched: true, IsStalled: true, IsSpread: true, IsOverloaded: true, UsesReplicas: true, IsWarmUp: true,
			}}},
		}},
		{Kind: KindReport, ReportSequence: 6, Reports: []Report{{
			"app", reportState{1, 2, 3, 4, 5, true, true, gate.DemandSample{MinimumDemand: 6, DeliveredCount: 4}}, true, Load{7, 8, true, 2, gate.Counters{ArrivalCount: 9, AdmittedCount: 10, QueuedTime: 11, BusyTime: 12}},
		}}},
	}
	data, err := MarshalMessages(messages)
	require.NoError(t, err)
	decoded, err := UnmarshalMessages(data)
	require.NoError(t, err)
	require.Equal(t, messages, decoded)

	_, err = UnmarshalMessages(data[:len(data)-1])
	require.Error(t, err)
	_, err = UnmarshalMessages([]byte(`{"version":1}`))
	require.ErrorContains(t, err, "version is 1, expected 2")
}
