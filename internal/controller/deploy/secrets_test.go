package deploy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestRollbackKeepsRemovalOfFirstRelease(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	d := New(Config{Store: s, Metrics: prometheus.NewRegistry()})
	// Every revision has traffic, so that a change of traffic needs no host. r4 is newer than the primary revision.
	record, txn := &clusterv1.ServiceRecord{Key: "web", RollbackStack: []uint64{1, 2}}, s.Begin()
	for index, name := range []string{"REMOVED_BY_R2", "REMOVED_BY_R3", "KEPT", "ADDED_BY_R4"} {
		spec := &controllerv1.RevisionSpec{Command: []string{"./app"}, Settings: newDefaultSettings(), SealedSecrets: map[string][]byte{"KEPT": {1}, name: {1}}}
		revision := appendRevision(record, spec, fmt.Sprint(index))
		record.Traffic = append(record.Traffic, &clusterv1.TrafficTarget{Revision: revision, Percent: []uint32{10, 10, 70, 10}[index]})
		s.Specs.Put(txn, store.FormatSpecKey("web", revision), spec)
	}
	s.Services.Put(txn, "web", record)
	_, err := txn.Commit(t.Context())
	require.NoError(t, err)

	_, err = d.Rollback(t.Context(), "web", &cirrusv1.RollbackRequest{Revision: "r1"})
	require.NoError(t, err)
	// r3 may descend from r1, which predates REMOVED_BY_R3.
	_, err = d.planSpec(t.Context(), &attempt{record: s.Services.Get("web")}, "default", &cirrusv1.DeployRequest{})
	require.ErrorContains(t, err, "were removed: REMOVED_BY_R3;")
	next, err := d.planSpec(t.Context(), &attempt{record: s.Services.Get("web")}, "default", &cirrusv1.DeployRequest{UnsetEnv: []string{"REMOVED_BY_R3"}})
	require.NoError(t, err)
	require.Equal(t, []string{"ADDED_BY_R4", "KEPT"}, slices.Sorted(maps.Keys(next.SealedSecrets)))
}

func TestPromotionAppliesSecretOfFirstRelease(t *testing.T) {
	for name, test := range map[string]struct {
		ciphertexts   []string // of r1, r2 and so on; the last revision is the primary one
		rollbackStack []uint64
	}{
		"preview before a hotfix":     {[]string{"", "new", ""}, []uint64{1}},
		"rotation before a hotfix":    {[]string{"old", "new", "old"}, []uint64{1}},
		"rollback past two revisions": {[]string{"", "new", "new", ""}, []uint64{2, 1}},
		"rollback past a rotation":    {[]string{"old", "new", "old"}, []uint64{2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := storetest.Open(t)
			require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
			d := New(Config{Store: s, Metrics: prometheus.NewRegistry()})
			record, txn := &clusterv1.ServiceRecord{Key: "web", RollbackStack: test.rollbackStack}, s.Begin()
			for index, ciphertext := range test.ciphertexts {
				spec := &controllerv1.RevisionSpec{Command: []string{"./app"}, Settings: newDefaultSettings()}
				if ciphertext != "" {
					spec.SealedSecrets = map[string][]byte{"SECRET": []byte(ciphertext)}
				}
				s.Specs.Put(txn, store.FormatSpecKey("web", appendRevision(record, spec, fmt.Sprint(index))), spec)
			}
			// r2 has traffic, so that its promotion needs no host.
			record.Traffic = []*clusterv1.TrafficTarget{{Revision: 2, Percent: 10}, {Revision: record.LastRevision, Percent: 90}}
			s.Services.Put(txn, "web", record)
			_, err := txn.Commit(t.Context())
			require.NoError(t, err)

			// The second change keeps r2 and makes the last revision the base of a deploy again.
			for _, percent := range []int32{90, 10} {
				_, err := d.SetTraffic(t.Context(), "web", &cirrusv1.SetTrafficRequest{Traffic: []*cirrusv1.TrafficTarget{
					{Revision: "r2", Percent: percent}, {Revision: fmt.Sprint("r", record.LastRevision), Percent: 100 - percent},
				}})
				require.NoError(t, err)
				current, err := d.readCurrentSecrets(t.Context(), "web")
				require.NoError(t, err)
				require.Equal(t, "new", string(current.SealedSecrets["SECRET"]))
				expected := "new"
				if test.ciphertexts[len(test.ciphertexts)-1] == "" { // The last revision may have removed the secret.
					expected = undecided
				}
				require.Equal(t, expected, getInheritedCiphertext(t, d))
			}
		})
	}
}

// newFirstReleaseRecord stores one spec for each ciphertext, from r2 on. An empty one means that the secret is not set.
func newFirstReleaseRecord(t *testing.T, s *store.Store, ciphertexts ...string) *clusterv1.ServiceRecord {
	record, txn := &clusterv1.ServiceRecord{Key: "web", LastRevision: 1}, s.Begin()
	for index, ciphertext := range ciphertexts {
		spec := &controllerv1.RevisionSpec{Command: []string{"./app"}, Settings: newDefaultSettings()}
		if ciphertext != "" {
			spec.SealedSecrets = map[string][]byte{"SECRET": []byte(ciphertext)}
		}
		s.Specs.Put(txn, store.FormatSpecKey("web", appendRevision(record, spec, fmt.Sprint(index))), spec)
	}
	record.Traffic = newFullTraffic(record.LastRevision)
	_, err := txn.Commit(t.Context())
	require.NoError(t, err)
	return record
}

// r2 is a preview that has the secret, perhaps from the pruned r1. r3 removed the secret, or never had it.
func TestPossibleRemovalOfFirstReleaseNeedsOneDecision(t *testing.T) {
	d := newFirstReleaseDeployer(t, map[uint64]string{2: "old", 3: "", 4: ""}, 4, 2, 3)
	_, err := d.Rollback(t.Context(), "web", &cirrusv1.RollbackRequest{Revision: "r2"})
	require.NoError(t, err)
	record := d.config.Store.Services.Get("web")
	record.Revisions, record.RollbackStack = record.Revisions[:1], nil
	_, err = d.planSpec(t.Context(), &attempt{record: record}, "default", &cirrusv1.DeployRequest{})
	require.ErrorContains(t, err, "were removed: SECRET;", "the question must outlive the pruning of r3 and r4")

	current, err := d.readCurrentSecrets(t.Context(), "web")
	require.NoError(t, err)
	setAgain := &controllerv1.RevisionSpec{SealedSecrets: map[string][]byte{"SECRET": []byte("old")}, SecretVersions: map[string]uint64{"SECRET": 5}}
	require.NoError(t, d.checkPossibleRemovals(t.Context(), record, current, setAgain))
}

// newFirstReleaseDeployer stores a spec for each of ciphertexts, by revision.
func newFirstReleaseDeployer(t *testing.T, ciphertexts map[uint64]string, primary, preview uint64, rollbackStack ...uint64) *Deployer {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	d := New(Config{Store: s, Metrics: prometheus.NewRegistry()})
	record, txn := &clusterv1.ServiceRecord{Key: "web", RollbackStack: rollbackStack}, s.Begin()
	for _, revision := range slices.Sorted(maps.Keys(ciphertexts)) {
		spec := &controllerv1.RevisionSpec{Command: []string{"./app"}, Settings: newDefaultSettings()}
		if ciphertexts[revision] != "" {
			spec.SealedSecrets = map[string][]byte{"SECRET": []byte(ciphertexts[revision])}
		}
		record.LastRevision = revision - 1
		s.Specs.Put(txn, store.FormatSpecKey("web", appendRevision(record, spec, fmt.Sprint(revision))), spec)
	}
	// preview has traffic, so that its promotion needs no host.
	record.Traffic = []*clusterv1.TrafficTarget{{Revision: primary, Percent: 90}, {Revision: preview, Percent: 10}}
	s.Services.Put(txn, "web", record)
	_, err := txn.Commit(t.Context())
	require.NoError(t, err)
	return d
}

// promoteFirstReleaseRevision moves the traffic from primary to preview. It returns the ciphertext that the next deploy inherits.
func promoteFirstReleaseRevision(t *testing.T, ciphertexts map[uint64]string, primary, preview uint64, rollbackStack ...uint64) string {
	d := newFirstReleaseDeployer(t, ciphertexts, primary, preview, rollbackStack...)
	_, err := d.SetTraffic(t.Context(), "web", &cirrusv1.SetTrafficRequest{Traffic: []*cirrusv1.TrafficTarget{{Revision: fmt.Sprint("r", preview), Percent: 100}}})
	require.NoError(t, err)
	return getInheritedCiphertext(t, d)
}

// undecided is the result of getInheritedCiphertext if the deploy fails and names the secret.
const undecided = "undecided"

func getInheritedCiphertext(t *testing.T, d *Deployer) string {
	next, err := d.planSpec(t.Context(), &attempt{record: d.config.Store.Services.Get("web")}, "default", &cirrusv1.DeployRequest{})
	if err != nil && strings.Contains(err.Error(), "were removed: SECRET;") {
		return undecided
	}
	require.NoError(t, err)
	return string(next.SealedSecrets["SECRET"])
}

func TestRollbackAppliesRemovalOfFirstReleaseOnlyForward(t *testing.T) {
	for primary, expected := range map[uint64]string{1: "", 3: undecided} {
		d := newFirstReleaseDeployer(t, map[uint64]string{1: "old", 2: "", 3: "old"}, primary, 2)
		_, err := d.Rollback(t.Context(), "web", &cirrusv1.RollbackRequest{Revision: "r2"})
		require.NoError(t, err)
		require.Equal(t, expected, getInheritedCiphertext(t, d), "primary revision r%d", primary)
	}
}

func TestPromotionAppliesRemovalOfFirstRelease(t *testing.T) {
	for name, test := range map[string]struct {
		ciphertexts      map[uint64]string
		primary, preview uint64
		rollbackStack    []uint64
		expected         string
	}{
		"one preview":                        {map[uint64]string{1: "old", 2: ""}, 1, 2, nil, ""},
		"second of two previews":             {map[uint64]string{1: "old", 2: "", 3: ""}, 1, 3, nil, ""},
		"preview before a hotfix":            {map[uint64]string{1: "old", 2: "", 3: "old"}, 3, 2, []uint64{1}, ""},
		"last revision after pruning":        {map[uint64]string{7: "old", 8: "new", 9: ""}, 8, 9, []uint64{7}, ""},
		"preview before a rotation":          {map[uint64]string{1: "old", 2: "", 3: "new"}, 3, 2, []uint64{1}, "new"},
		"inherited earlier removal":          {map[uint64]string{1: "old", 2: "", 3: "new", 4: ""}, 3, 4, []uint64{1, 2}, undecided},
		"base predates the secret":           {map[uint64]string{1: "", 2: "new", 3: ""}, 2, 3, []uint64{1}, undecided},
		"hotfix inherits from a pruned base": {map[uint64]string{2: "", 3: "old"}, 3, 2, nil, undecided},
		"pruned base predates the secret":    {map[uint64]string{2: "new", 3: "", 4: "new"}, 4, 3, []uint64{2}, undecided},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, promoteFirstReleaseRevision(t, test.ciphertexts, test.primary, test.preview, test.rollbackStack...))
		})
	}
}

// r2 added the secret, r3 inherited it, and the preview r4 removed it or descends from r1.
func TestPromotionRevivesNoSecretThatAnOlderRevisionLacks(t *testing.T) {
	require.Equal(t, undecided, promoteFirstReleaseRevision(t, map[uint64]string{1: "", 2: "old", 3: "old", 4: ""}, 3, 4, 1, 2))
}

func TestSecretThatTheFirstReleaseAddedNeedsNoDecision(t *testing.T) {
	for _, first := range []uint64{1, 11} {
		d := newFirstReleaseDeployer(t, map[uint64]string{first: "", first + 1: "new", first + 2: "new"}, first+2, first+1, first)
		require.Equal(t, "new", getInheritedCiphertext(t, d))
	}
}

func TestPruningKeepsSecretVersionsOfFirstRelease(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	d := New(Config{Store: s, Metrics: prometheus.NewRegistry()})
	record := newFirstReleaseRecord(t, s, "old", "new", "old", "old", "old")
	for range 2 * retainedRevisionCount {
		a, spec := &attempt{record: record, txn: s.Begin()}, initializeSpec(&controllerv1.RevisionSpec{Settings: newDefaultSettings()}, 0)
		s.Specs.Put(a.txn, store.FormatSpecKey("web", appendRevision(record, spec, "")), spec)
		require.NoError(t, d.pruneSpecs(t.Context(), a, spec))
		_, err := a.txn.Commit(t.Context())
		require.NoError(t, err)
	}
	specs, err := d.readRetainedSpecs(t.Context(), record, nil)
	require.NoError(t, err)
	require.NotContains(t, specs, uint64(5))
	require.Equal(t, map[string]uint64{"SECRET": 2}, specs[6].SecretVersions)
}
