package naming

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "7", "my-app-2", strings.Repeat("a", MaxNameLength)} {
		require.NoError(t, ValidateName("name", name))
	}
	for _, name := range []string{"", "-a", "a-", "r1--a", "a.b", "A", "a_b", "a\n", "../a", strings.Repeat("a", MaxNameLength+1)} {
		require.Error(t, ValidateName("name", name), name)
	}
}

func TestHostNamesRoundTrip(t *testing.T) {
	for host, expected := range map[string]struct {
		project, name string
		revision      Revision
	}{
		"shop.apps.test":           {DefaultProject, "shop", 0},
		"shop.acme.apps.test":      {"acme", "shop", 0},
		"r12--shop.acme.apps.test": {"acme", "shop", 12},
	} {
		require.Equal(t, host, FormatHost(JoinKey(expected.project, expected.name), expected.revision, "apps.test"))
		key, revision, ok := ParseHost(host, "apps.test")
		require.True(t, ok)
		project, name := SplitKey(key)
		require.Equal(t, []any{expected.project, expected.name, expected.revision}, []any{project, name, revision})
	}
	for _, host := range []string{"", "apps.test", ".apps.test", "shopapps.test", "x--shop.apps.test", "r0--shop.apps.test"} {
		_, _, ok := ParseHost(host, "apps.test")
		require.False(t, ok, host)
	}
}

func TestShardFunctionIsXXH64(t *testing.T) {
	const publishedDigestOfABC = 0x44bc2cf5ad770999
	require.EqualValues(t, publishedDigestOfABC%20000, ComputeShard("abc", 20000))
}
