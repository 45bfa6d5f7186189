//go:build linux

package egress

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestPolicy compares addresses only, and opens no socket.
func TestPolicy(t *testing.T) {
	const allowed, private, metadata, node, denied = "", "private", "metadata", "node", "--deny-network"
	cluster := &Cluster{Nodes: map[netip.Addr]bool{}, PublicListeners: map[netip.AddrPort]bool{}}
	for _, router := range []string{"10.0.0.7:443", "203.0.113.7:443"} {
		listener := netip.MustParseAddrPort(router)
		cluster.Nodes[listener.Addr()], cluster.PublicListeners[listener] = true, true
	}
	localAddress := netip.MustParseAddr("203.0.113.9")
	for name, test := range map[string]struct {
		policy   Policy
		expected map[string]string
	}{
		"default": {Policy{}, map[string]string{
			"203.0.113.1:80": allowed, "172.32.0.1:80": allowed,
			"10.1.2.3:5432": private, "172.31.0.1:80": private, "192.168.1.1:80": private, "100.64.0.1:80": private, "192.0.0.8:80": private,
			"169.254.169.254:80": metadata, "168.63.129.16:80": metadata, "100.100.100.200:80": metadata, "192.0.0.192:80": metadata,
			"10.0.0.7:443": allowed, "203.0.113.7:443": allowed, "10.0.0.7:7410": node, "203.0.113.7:22": node, "203.0.113.9:80": node,
			"0.0.0.0:80": "unicast", "224.0.0.1:80": "unicast", "255.255.255.255:80": "unicast",
		}},
		"a denial adds to the default": {Policy{DeniedNetworks: parseNetworks("203.0.113.0/24")}, map[string]string{
			"203.0.113.1:80": denied, "203.0.113.7:443": denied, "169.254.169.254:80": metadata, "10.1.2.3:80": private, "198.51.100.1:80": allowed,
		}},
		"a wide allowance": {Policy{AllowedNetworks: parseNetworks("0.0.0.0/0", "100.64.0.0/10")}, map[string]string{
			"10.1.2.3:80": allowed, "100.64.0.1:80": allowed, "169.254.169.254:80": metadata, "100.100.100.200:80": metadata,
			"10.0.0.7:7410": node, "203.0.113.9:80": node, "0.0.0.0:80": "unicast",
		}},
		"exact allowances": {Policy{AllowedNetworks: parseNetworks("169.254.170.2/32", "203.0.113.9/32", "10.1.0.0/16")}, map[string]string{
			"169.254.170.2:80": allowed, "169.254.169.254:80": metadata, "203.0.113.9:5432": allowed, "10.1.2.3:80": allowed, "10.2.0.1:80": private,
		}},
		"the longer prefix wins, and a denial wins a tie": {
			Policy{DeniedNetworks: parseNetworks("0.0.0.0/0", "10.1.2.0/24"), AllowedNetworks: parseNetworks("10.1.0.0/16", "10.1.2.0/24")},
			map[string]string{"198.51.100.1:80": denied, "10.1.0.1:80": allowed, "10.1.2.3:80": denied},
		},
	} {
		prohibited := test.policy.listProhibitedNetworks()
		for text, expected := range test.expected {
			destination := netip.MustParseAddrPort(text)
			err := test.policy.checkDestination(destination, cluster, destination.Addr() == localAddress)
			if expected == allowed {
				assert.NoError(t, err, "%s: %s", name, text)
				assert.Negative(t, findLongestPrefix(prohibited, destination.Addr()), "%s: %s", name, text)
			} else {
				assert.ErrorContains(t, err, expected, "%s: %s", name, text)
			}
		}
	}
}

func FuzzParseResolverConfig(f *testing.F) {
	f.Add("nameserver 10.0.0.1\r\n\n# comment\nsearch a.test b.test\nnameserver invalid\noptions ndots:2")
	f.Fuzz(func(t *testing.T, contents string) {
		config := parseResolverConfig(contents)
		require.NotEmpty(t, config.servers)
		inSandbox := parseResolverConfig(string(config.formatSandboxFile()))
		require.Equal(t, resolverConfig{[]netip.AddrPort{proxyAddress}, config.timeout, config.settings}, inSandbox)
	})
}

func FuzzParseSYN(f *testing.F) {
	f.Add(flow{source: proxyAddress, destination: proxyAddress}.encodePacket([]byte{tcpLengthOffset: 5 << 4, tcpFlagsOffset: flagSYN, 19: 0}))
	f.Add([]byte{0: 0x4f, 30: 0})
	f.Fuzz(func(t *testing.T, packet []byte) {
		if syn, isValid := parseSYN(packet); isValid {
			reset, isValid := parseSYN(syn.encodeReset())
			require.True(t, isValid)
			require.Equal(t, flow{source: syn.destination, destination: syn.source}, reset.flow)
		}
	})
}
