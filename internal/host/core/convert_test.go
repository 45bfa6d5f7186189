package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

func TestSupersededRevisionKeepsAmbiguousDates(t *testing.T) {
	record := ConvertService(&clusterv1.ServiceRecord{
		Revisions: []*clusterv1.RevisionRecord{{Revision: 1}, {Revision: 2}, {Revision: 3}},
		Traffic: []*clusterv1.TrafficTarget{
			{Revision: 2, Percent: 50, AmbiguousDates: []*clusterv1.DateRange{{FirstUnixSeconds: 10, LastUnixSeconds: 10}}},
			{Revision: 3, Percent: 50},
		},
	})
	require.True(t, record.Revisions[0].AmbiguousDates.Contains(time.Unix(10, 0)))
	require.False(t, record.Revisions[0].AmbiguousDates.Contains(time.Unix(11, 0)))
	require.Nil(t, record.Revisions[2].AmbiguousDates)
}
