package deploy

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/test/harness/knownbug"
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
	next, err := d.planSpec(t.Context(), &attempt{record: s.Services.Get("web")}, "default", &cirrusv1.DeployRequest{})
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
				next, err := d.planSpec(t.Context(), &attempt{record: s.Services.Get("web")}, "default", &cirrusv1.DeployRequest{})
				require.NoError(t, err)
				require.Equal(t, "new", string(next.SealedSecrets["SECRET"]))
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

func TestRemovalOfFirstReleaseIsFoundWithoutItsBase(t *testing.T) {
	for secondCiphertext, expected := range map[string]map[string]uint64{"inherited": {"SECRET": 4}, "set by the preview": {}} {
		s := storetest.Open(t)
		require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
		record := newFirstReleaseRecord(t, s, "inherited", secondCiphertext, "", "")
		record.RollbackStack = []uint64{4}
		specs, err := New(Config{Store: s, Metrics: prometheus.NewRegistry()}).readRetainedSpecs(t.Context(), record, nil)
		require.NoError(t, err)
		require.Equal(t, expected, findFirstReleaseRemovals(specs, record))
	}
}

// r2 is a preview that inherited the secret from the pruned r1, and r3 removed the secret.
func TestRemovalOfFirstReleaseIsFoundBesideOnePreview(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	record := newFirstReleaseRecord(t, s, "inherited", "", "")
	record.RollbackStack = []uint64{3}
	specs, err := New(Config{Store: s, Metrics: prometheus.NewRegistry()}).readRetainedSpecs(t.Context(), record, nil)
	require.NoError(t, err)
	var violation error
	if len(findFirstReleaseRemovals(specs, record)) == 0 {
		violation = errors.New("no removal was found")
	}
	knownbug.Expect(t, "the first release stored no base revision, so some removals of secrets cannot be derived", violation)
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

func getInheritedCiphertext(t *testing.T, d *Deployer) string {
	next, err := d.planSpec(t.Context(), &attempt{record: d.config.Store.Services.Get("web")}, "default", &cirrusv1.DeployRequest{})
	require.NoError(t, err)
	return string(next.SealedSecrets["SECRET"])
}

func TestRollbackAppliesRemovalOfFirstReleaseOnlyForward(t *testing.T) {
	for primary, expected := range map[uint64]string{1: "", 3: "old"} {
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
		"one preview":                     {map[uint64]string{1: "old", 2: ""}, 1, 2, nil, ""},
		"second of two previews":          {map[uint64]string{1: "old", 2: "", 3: ""}, 1, 3, nil, ""},
		"preview before a hotfix":         {map[uint64]string{1: "old", 2: "", 3: "old"}, 3, 2, []uint64{1}, ""},
		"last revision after pruning":     {map[uint64]string{7: "old", 8: "new", 9: ""}, 8, 9, []uint64{7}, ""},
		"preview before a rotation":       {map[uint64]string{1: "old", 2: "", 3: "new"}, 3, 2, []uint64{1}, "new"},
		"inherited earlier removal":       {map[uint64]string{1: "old", 2: "", 3: "new", 4: ""}, 3, 4, []uint64{1, 2}, "new"},
		"base predates the secret":        {map[uint64]string{1: "", 2: "new", 3: ""}, 2, 3, []uint64{1}, "new"},
		"pruned base predates the secret": {map[uint64]string{2: "new", 3: "", 4: "new"}, 4, 3, []uint64{2}, "new"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, promoteFirstReleaseRevision(t, test.ciphertexts, test.primary, test.preview, test.rollbackStack...))
		})
	}
}

// r2 added the secret, r3 inherited it, and the preview r4 removed it.
func TestPromotionAppliesRemovalOfSecretThatAnOlderRevisionLacks(t *testing.T) {
	var violation error
	if promoteFirstReleaseRevision(t, map[uint64]string{1: "", 2: "old", 3: "old", 4: ""}, 3, 4, 1, 2) != "" {
		violation = errors.New("the next revision has the removed secret")
	}
	knownbug.Expect(t, "a preview of the first release that removed a secret looks like one whose base predates the secret", violation)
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
