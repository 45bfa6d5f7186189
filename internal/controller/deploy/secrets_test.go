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

// r3 is a preview that removed the secret of r2, and becomes the primary revision after the upgrade.
func TestPromotionAppliesRemovalOfFirstRelease(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	d := New(Config{Store: s, Metrics: prometheus.NewRegistry()})
	record, txn := newFirstReleaseRecord(t, s, "removed", ""), s.Begin()
	// r3 has traffic, so that its promotion needs no host.
	record.Traffic = []*clusterv1.TrafficTarget{{Revision: 2, Percent: 90}, {Revision: 3, Percent: 10}}
	s.Services.Put(txn, "web", record)
	_, err := txn.Commit(t.Context())
	require.NoError(t, err)

	_, err = d.SetTraffic(t.Context(), "web", &cirrusv1.SetTrafficRequest{Traffic: []*cirrusv1.TrafficTarget{{Revision: "r3", Percent: 100}}})
	require.NoError(t, err)
	next, err := d.planSpec(t.Context(), &attempt{record: s.Services.Get("web")}, "default", &cirrusv1.DeployRequest{})
	require.NoError(t, err)
	var violation error
	if next.SealedSecrets["SECRET"] != nil {
		violation = errors.New("the next revision has the removed secret")
	}
	knownbug.Expect(t, "the promotion of a preview of the first release does not record its removal of a secret", violation)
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
