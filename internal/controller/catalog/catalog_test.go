package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/model/naming"
)

func TestPagesMatchFilteredList(t *testing.T) {
	c, random := New(storetest.Open(t)), rand.New(rand.NewPCG(1, 2))
	records := map[string]*clusterv1.ServiceRecord{}
	for range 3000 {
		key := naming.JoinKey([]string{"a", "default", "z"}[random.IntN(3)], fmt.Sprint("web-", random.IntN(300)))
		record := &clusterv1.ServiceRecord{Deleted: random.IntN(3) == 0}
		c.observeService(key, records[key], record)
		records[key] = record
	}
	for _, query := range []Query{{PageSize: 7}, {PageSize: 1, Substring: "17"}, {Project: "default", PageSize: 50}, {Project: "z", PageSize: 1000}, {Project: "absent", PageSize: 1}} {
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(records)), func(key string) bool {
			project, name := naming.SplitKey(key)
			return records[key].Deleted || !strings.Contains(name, query.Substring) || (query.Project != "" && project != query.Project)
		})
		var keys []string
		for {
			page := c.Search(query)
			require.Equal(t, len(expected), page.TotalCount)
			if keys = append(keys, page.Keys...); !page.HasMore {
				break
			}
			require.Len(t, page.Keys, query.PageSize)
			query.AfterKey = keys[len(keys)-1]
		}
		require.ElementsMatch(t, expected, keys)
		require.True(t, query.Project == "" || slices.IsSorted(keys))
	}
}

func BenchmarkSearch(b *testing.B) {
	c := New(storetest.Open(b))
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(200_000) {
		c.observeService(fmt.Sprint("service-", index), nil, &clusterv1.ServiceRecord{})
	}
	for _, substring := range []string{"", "1234"} {
		b.Run("query="+substring, func(b *testing.B) {
			for b.Loop() {
				c.Search(Query{Substring: substring, PageSize: 100})
			}
		})
	}
}
