package artifacts

import (
	"encoding/hex"
	"slices"
	"sync"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// layerIndex follows the records of layers, images and bases. It is safe for concurrent use.
type layerIndex struct {
	mutex sync.RWMutex
	// referenceCounts has, by artifact key, the number of images that list a layer, and of bases that name an image.
	// An image counts for as long as it has a record, so its layers are collected one retention period after it.
	referenceCounts map[string]int
	// digests has the digest of a durable layer, by the result of store.FormatArtifactKey for its DiffID.
	digests map[string]string
}

func newLayerIndex(s *store.Store) *layerIndex {
	index := &layerIndex{referenceCounts: map[string]int{}, digests: map[string]string{}}
	s.Artifacts.Observe(index.observeArtifact)
	s.Bases.Observe(func(_ string, previous, current *controllerv1.BaseRecord) {
		index.replaceReferences(listImageKeys(previous), listImageKeys(current))
	})
	return index
}

func listImageKeys(base *controllerv1.BaseRecord) []string {
	if base == nil {
		return nil
	}
	return []string{store.FormatArtifactKey(naming.BaseProject, base.ArtifactDigest)}
}

// ListLayerKeys returns the distinct keys of the layers that the artifact with the given key and record lists.
func ListLayerKeys(key string, record *controllerv1.ArtifactRecord) (keys []string) {
	project, _ := splitKey(key)
	for _, digest := range record.GetPublishedLayerDigests() {
		keys = append(keys, store.FormatArtifactKey(naming.BaseProject, hex.EncodeToString(digest)))
	}
	for _, digest := range record.GetLayerDigests() {
		keys = append(keys, store.FormatArtifactKey(project, hex.EncodeToString(digest)))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (l *layerIndex) observeArtifact(key string, previous, current *controllerv1.ArtifactRecord) {
	l.replaceReferences(ListLayerKeys(key, previous), ListLayerKeys(key, current))
	project, digest := splitKey(key)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previousKey := store.FormatArtifactKey(project, previous.GetDiffId()); l.digests[previousKey] == digest {
		delete(l.digests, previousKey)
	}
	if current.GetDurable() && current.DiffId != "" {
		l.digests[store.FormatArtifactKey(project, current.DiffId)] = digest
	}
}

func (l *layerIndex) replaceReferences(removedKeys, addedKeys []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range addedKeys {
		l.referenceCounts[key]++
	}
	for _, key := range removedKeys {
		if l.referenceCounts[key]--; l.referenceCounts[key] == 0 {
			delete(l.referenceCounts, key)
		}
	}
}

func (l *layerIndex) isReferenced(key string) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.referenceCounts[key] > 0
}

// findDigest returns "" if project has no such layer.
func (l *layerIndex) findDigest(project, diffID string) string {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.digests[store.FormatArtifactKey(project, diffID)]
}
