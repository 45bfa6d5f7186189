// Package systemfiles lists the files that a host supplies to every instance.
package systemfiles

import (
	"path"
	"slices"
	"strings"
)

// Directories are mounted from the host.
var Directories = []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/nix/store"}

// ConfigurationPatterns select the parts of /etc that runtimes need. The rest
// can describe the host or hold credentials. They are copied instead of
// mounted because every mount adds to the cost of every sandbox.
var ConfigurationPatterns = []string{
	"/etc/alternatives", "/etc/ca-certificates", "/etc/crypto-policies", "/etc/fonts", "/etc/gai.conf",
	"/etc/java*", "/etc/ld.so.*", "/etc/ld-musl-*", "/etc/locale.alias", "/etc/mime.types", "/etc/os-release",
	"/etc/perl", "/etc/php", "/etc/pki/ca-trust", "/etc/pki/java", "/etc/pki/tls/cert.pem", "/etc/pki/tls/certs",
	"/etc/pki/tls/openssl.cnf", "/etc/protocols", "/etc/python3*", "/etc/services", "/etc/ssl/cert.pem",
	"/etc/ssl/certs", "/etc/ssl/openssl.cnf",
	"/etc/nginx/*_params", "/etc/nginx/fastcgi.conf", "/etc/nginx/mime.types",
}

// generatedPaths have content that the sandbox creates.
var generatedPaths = []string{
	"/dev", "/proc", "/sys", "/.cirrus", "/etc/group", "/etc/hostname", "/etc/hosts", "/etc/localtime", "/etc/nsswitch.conf", "/etc/passwd", "/etc/resolv.conf",
}

// IsSupplied reports whether an instance can have the absolute path, as a supplied file or a directory that contains one.
func IsSupplied(absolutePath string) bool {
	elements := strings.Split(path.Clean(absolutePath), "/")
	return slices.ContainsFunc(slices.Concat(Directories, ConfigurationPatterns, generatedPaths), func(pattern string) bool {
		patternElements := strings.Split(pattern, "/")
		length := min(len(elements), len(patternElements))
		isMatch, _ := path.Match(strings.Join(patternElements[:length], "/"), strings.Join(elements[:length], "/")) // The patterns are valid.
		return isMatch && length > 1
	})
}
