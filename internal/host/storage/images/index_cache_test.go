package images

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/imagefs"
)

func TestIndexCacheEvictsTheLeastRecentlyUsed(t *testing.T) {
	var cache indexCache
	content := make(imagefs.Index, maxCachedBytes+1)
	listCached := func() (trees []string) {
		for _, tree := range []string{"first", "second", "third", "oversized"} {
			if cache.findIndex(tree) != nil {
				trees = append(trees, tree)
			}
		}
		return trees
	}
	cache.addIndex("first", content[:maxCachedBytes/2])
	cache.addIndex("second", content[:maxCachedBytes/2])
	cache.findIndex("first")
	cache.addIndex("third", content[:1])
	require.Equal(t, []string{"first", "third"}, listCached())
	cache.addIndex("oversized", content)
	require.Equal(t, []string{"oversized"}, listCached())
}
