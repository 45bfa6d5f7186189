//go:build linux

package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

// resolverReloadInterval is the longest time for which a query uses an old resolv.conf.
const resolverReloadInterval = time.Second

// The default and the maximum of the option timeout in resolv.conf(5).
const (
	defaultResolverTimeout    = 5 * time.Second
	maxResolverTimeoutSeconds = 30
)

// resolverConfig is the contents of a resolv.conf.
type resolverConfig struct {
	servers  []netip.AddrPort
	timeout  time.Duration // for which an app waits for one response
	settings string        // the search, domain and options lines
}

func parseResolverConfig(contents string) resolverConfig {
	parsed := resolverConfig{timeout: defaultResolverTimeout}
	for line := range strings.Lines(contents) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		switch fields[0] {
		case "nameserver":
			if address, err := netip.ParseAddr(fields[1]); err == nil {
				parsed.servers = append(parsed.servers, netip.AddrPortFrom(address, dnsPort))
			}
		case "search", "domain", "options":
			parsed.settings += strings.Join(fields, " ") + "\n"
			for _, option := range fields {
				var seconds int
				if _, err := fmt.Sscanf(option, "timeout:%d", &seconds); err == nil {
					parsed.timeout = time.Duration(min(max(seconds, 1), maxResolverTimeoutSeconds)) * time.Second
				}
			}
		}
	}
	if len(parsed.servers) == 0 {
		parsed.servers = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:53")} // the default of resolv.conf(5)
	}
	return parsed
}

func (c resolverConfig) formatSandboxFile() []byte {
	return []byte("nameserver " + proxyAddress.Addr().String() + "\n" + c.settings)
}

// resolver follows the host's resolv.conf, which DHCP clients and VPNs rewrite.
type resolver struct {
	hostPath, sandboxPath string

	mutex           sync.Mutex
	config          resolverConfig
	loadTime        time.Time
	sandboxSettings string // those in the file at sandboxPath
}

func newResolver(hostPath, sandboxPath string) (*resolver, error) {
	contents, err := os.ReadFile(hostPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	config := parseResolverConfig(string(contents))
	return &resolver{hostPath: hostPath, sandboxPath: sandboxPath, config: config, sandboxSettings: config.settings}, nil
}

// FormatResolverFile returns the contents of a sandbox's /etc/resolv.conf.
func (p *Proxy) FormatResolverFile() []byte {
	return p.resolver.readConfig().formatSandboxFile()
}

// readConfig returns the current configuration, or the previous one if the file is unreadable.
func (r *resolver) readConfig() resolverConfig {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.loadTime) < resolverReloadInterval {
		return r.config
	}
	r.loadTime = time.Now()
	if contents, err := os.ReadFile(r.hostPath); err == nil {
		r.config = parseResolverConfig(string(contents))
	}
	if r.config.settings != r.sandboxSettings && atomicfile.Write(r.sandboxPath, r.config.formatSandboxFile(), 0o644) == nil {
		r.sandboxSettings = r.config.settings
	}
	return r.config
}
