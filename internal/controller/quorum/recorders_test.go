package quorum

import (
	"fmt"
	"net"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/cluster/progress"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestReadAndWriteQuorumsOverlap(t *testing.T) {
	for recorderCount := 1; recorderCount <= membership.MaxWitnessCount; recorderCount++ {
		expectedOverlap := 2
		if recorderCount < 3 {
			expectedOverlap = 1
		}
		require.Equal(t, expectedOverlap, computeReadQuorum(recorderCount)+computeWriteQuorum(recorderCount)-recorderCount, "%d recorders", recorderCount)
	}
}

func TestReadRecorders(t *testing.T) {
	issueIdentity := pkitest.NewIssuer(t)
	startRecorder := func(name string, content *clusterv1.LogProgress) []*clusterv1.NodeEndpoint {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		file, mux, identity := progress.Open(t.TempDir(), pki.RoleHost), http.NewServeMux(), issueIdentity(pki.RoleHost, name)
		file.Merge(content)
		file.Register(mux)
		go func() { _ = node.ServeRPC(t.Context(), listener, identity, mux) }()
		return []*clusterv1.NodeEndpoint{{Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, ClusterAddress: listener.Addr().String()}}
	}
	buildProgress := func(index uint64, recorders *clusterv1.RecorderRecord) *clusterv1.LogProgress {
		return &clusterv1.LogProgress{ClusterId: "own", DurableIndexes: map[uint64]uint64{1: index}, Recorders: recorders}
	}
	current, erased := startRecorder("current", buildProgress(30, nil)), startRecorder("erased", nil)
	foreign := startRecorder("foreign", &clusterv1.LogProgress{ClusterId: "other", DurableIndexes: map[uint64]uint64{1: 99}})
	for name, scenario := range map[string]struct {
		known         []*clusterv1.NodeEndpoint
		hasQuorum     bool
		expectedIndex uint64
	}{
		"current set":     {current, true, 30},
		"empty disk":      {erased, false, 10},
		"another cluster": {foreign, false, 10},
		"replaced set":    {startRecorder("replaced", buildProgress(20, &clusterv1.RecorderRecord{StoreRevision: 2, Current: current})), true, 30},
		"incomplete change of the set": {
			startRecorder("changing", buildProgress(20, &clusterv1.RecorderRecord{StoreRevision: 2, Current: current, Previous: erased})), false, 30,
		},
	} {
		member := NewMember(Config{Config: node.Config{DataDir: t.TempDir(), Identity: issueIdentity(pki.RoleController, "controller")}})
		member.progress.Merge(buildProgress(10, &clusterv1.RecorderRecord{StoreRevision: 1, Current: scenario.known}))
		require.Equal(t, scenario.hasQuorum, member.readRecorders(t.Context()) == nil, name)
		require.Equal(t, scenario.expectedIndex, member.progress.Get().DurableIndexes[1], name)
	}
}

func TestRecorderIsReplacedOnlyAfterItsSuspicion(t *testing.T) {
	var nodes []*clusterv1.NodeRecord
	for _, name := range []string{"a", "b", "c", "d"} {
		nodes = append(nodes, &clusterv1.NodeRecord{Name: name, Machine: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
	}
	current := selectRecorders(nodes, nil)
	nodes[0].State = clusterv1.NodeState_NODE_STATE_SUSPECT
	require.Len(t, selectRecorders(nodes, current), 4)
	require.Len(t, selectRecorders(nodes, nil), 3)
	nodes[0].State = clusterv1.NodeState_NODE_STATE_FENCED
	require.Len(t, selectRecorders(nodes, current), 3)
}

func TestSilentRecordersStayWhileTheSetNeedsThemToTolerateALoss(t *testing.T) {
	for name, test := range map[string]struct{ nodeCount, silentCount, expectedCount, expectedSilentCount int }{
		"enough others":         {6, 2, 4, 0},
		"a spare node":          {8, 1, 7, 0},
		"staggered power loss":  {6, 5, 4, 3},
		"all silent":            {6, 6, 4, 4},
		"fewer than four nodes": {3, 1, 3, 1},
	} {
		var nodes []*clusterv1.NodeRecord
		for index := range test.nodeCount {
			nodeName := strconv.Itoa(index)
			nodes = append(nodes, &clusterv1.NodeRecord{Name: nodeName, Machine: nodeName, Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
		}
		current, silent := selectRecorders(nodes, nil), nameSet{}
		for _, record := range nodes[:test.silentCount] {
			record.State, silent[record.Name] = clusterv1.NodeState_NODE_STATE_SUSPECT, true
		}
		hasExpired := func(nodeName string) bool { return silent[nodeName] }
		selected := replaceSilentRecorders(nodes, current, hasExpired)
		require.Len(t, selected, test.expectedCount, name)
		require.Equal(t, test.expectedSilentCount, silent.countNodes(selected), name)
		require.Equal(t, selected, replaceSilentRecorders(nodes, selected, hasExpired), name)
	}
}

func TestCrashedHostsStayRecordersWhileTheSetNeedsThemToTolerateALoss(t *testing.T) {
	const fenced, dead = clusterv1.NodeState_NODE_STATE_FENCED, clusterv1.NodeState_NODE_STATE_DEAD
	for _, scenario := range []struct {
		hostCount, downCount int
		state                clusterv1.NodeState
		isDraining           bool
		expectedCount        int
	}{
		{6, 5, fenced, false, 4}, {6, 5, dead, false, 4}, {6, 1, dead, false, 5}, {6, 5, dead, true, 1}, {3, 1, dead, false, 2},
		{4, 1, fenced, false, 4}, {4, 1, dead, false, 3}, {4, 2, dead, false, 2},
	} {
		var nodes []*clusterv1.NodeRecord
		for _, name := range []string{"a", "b", "c", "d", "e", "f"}[:scenario.hostCount] {
			nodes = append(nodes, &clusterv1.NodeRecord{Name: name, Machine: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
		}
		current := selectRecorders(nodes, nil)
		for _, record := range nodes[:scenario.downCount] {
			record.State, record.Draining = scenario.state, scenario.isDraining
		}
		for range 2 {
			current = retainCrashedRecorders(nodes, current, func(string) bool { return false })
			require.Len(t, current, scenario.expectedCount, "%+v", scenario)
		}
	}
}

// Two of four hosts lose power and are declared dead. The others follow, and one of them is destroyed.
func TestReadQuorumSurvivesASlowPowerLossThatDestroysOneMachine(t *testing.T) {
	var nodes []*clusterv1.NodeRecord
	for _, name := range []string{"a", "b", "c", "d"} {
		nodes = append(nodes, &clusterv1.NodeRecord{Name: name, Machine: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
	}
	current := selectRecorders(nodes, nil)
	require.Len(t, current, 4)
	nodes[0].State, nodes[1].State = clusterv1.NodeState_NODE_STATE_DEAD, clusterv1.NodeState_NODE_STATE_DEAD
	record := &clusterv1.RecorderRecord{Current: retainCrashedRecorders(nodes, current, func(string) bool { return false })}
	var violation error
	if !hasQuorum(record, nameSet{"a": true, "b": true, "c": true}, computeReadQuorum) {
		violation = fmt.Errorf("recorders %v have no read quorum without d", nameSet{}.listMissing(record.Current))
	}
	knownbug.Expect(t, "dead hosts leave too few recorders for a restart", violation)
}
