package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

func TestStoredTrafficTargetWithReservedFieldOpens(t *testing.T) {
	// revision: 2, percent: 100, and one range in the reserved field 3.
	const stored = "\x08\x02\x10\x64\x1a\x04\x08\x0a\x10\x14"
	target := new(clusterv1.TrafficTarget)
	require.NoError(t, proto.Unmarshal([]byte(stored), target))
	record := ConvertService(&clusterv1.ServiceRecord{
		Revisions: []*clusterv1.RevisionRecord{{Revision: 2}},
		Traffic:   []*clusterv1.TrafficTarget{target},
	})
	require.EqualValues(t, 100, record.Revisions[0].Weight)
}
