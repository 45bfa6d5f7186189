package escrow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMessagesSurviveEncoding(t *testing.T) {
	messages := []Message{
		{Kind: KindGrant, Shard: 1, Ballot: Ballot{2, 3}, HolderIncarnation: 4, ShardVersion: 5, Grants: []Grant{
			{"app.project", grantState{1<<63 + 1, 2, 3, 4, []string{"host-1"}, true, true, true}},
		}},
		{Kind: KindReport, ReportSequence: 6, Reports: []Report{{"app", reportState{1, 2, 3, 4, 5, true, 6, 7, true, true}}}},
	}
	data, err := MarshalMessages(messages)
	require.NoError(t, err)
	decoded, err := UnmarshalMessages(data)
	require.NoError(t, err)
	require.Equal(t, messages, decoded)

	_, err = UnmarshalMessages(data[:len(data)-1])
	require.Error(t, err)
	_, err = UnmarshalMessages([]byte(`{"version":2}`))
	require.ErrorContains(t, err, "version is 2, expected 1")
}
