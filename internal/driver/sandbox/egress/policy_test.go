//go:build linux

package egress

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestDenyList compares prefixes only, and opens no socket.
func TestDenyList(t *testing.T) {
	linkLocal, private := DefaultDeniedNetworks[0].Addr().Next(), netip.MustParseAddr("10.1.2.3")
	require.True(t, linkLocal.IsLinkLocalUnicast())
	defaults, custom := newPolicy(nil), newPolicy([]netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")})
	require.True(t, defaults.isDenied(linkLocal))
	require.False(t, defaults.isDenied(private))
	require.True(t, custom.isDenied(private))
	require.True(t, custom.isDenied(netip.IPv4Unspecified()))
}

func FuzzParseResolver(f *testing.F) {
	f.Add("nameserver 10.0.0.1\r\n\n# comment\nsearch a.test b.test\nnameserver invalid\noptions ndots:2")
	f.Fuzz(func(t *testing.T, contents string) {
		proxy := &Proxy{resolver: parseResolver(contents)}
		require.NotEmpty(t, proxy.resolver.servers)
		inSandbox := parseResolver(string(proxy.FormatResolverFile()))
		require.Equal(t, resolver{[]netip.AddrPort{proxyAddress}, proxy.resolver.settings}, inSandbox)
	})
}
