// Package naming defines service keys, revision identifiers, the host names
// that address them and the shard that a key belongs to.
package naming

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// DefaultProject is the project whose services answer at NAME.DOMAIN.
	DefaultProject = "default"
	// MaxNameLength leaves room for a preview prefix in a 63-byte DNS label.
	MaxNameLength = 50

	previewSeparator = "--"
)

var namePattern = regexp.MustCompile(`^[a-z0-9]+(-[a-z0-9]+)*$`)

// ValidateName checks a service, project or node name. parameter names it in the error.
func ValidateName(parameter, name string) error {
	if len(name) > MaxNameLength {
		return fmt.Errorf("%s has %d bytes, above the maximum of %d", parameter, len(name), MaxNameLength)
	}
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q must consist of lowercase letters and digits, with single hyphens between them", parameter, name)
	}
	return nil
}

// BaseProject owns the artifacts of the bases, which all projects may use. It is no valid name or ID of a project.
const BaseProject = "_bases"

// ValidateArtifactProject accepts the name or ID of a project, and BaseProject.
func ValidateArtifactProject(project string) error {
	if project == BaseProject {
		return nil
	}
	return ValidateName("project", project)
}

// JoinKey returns the cluster-wide key of a service: NAME in the default
// project and NAME.PROJECT in any other. The service answers at KEY.DOMAIN.
func JoinKey(project, name string) string {
	if project == "" || project == DefaultProject {
		return name
	}
	return name + "." + project
}

// SplitKey is the inverse of JoinKey.
func SplitKey(key string) (project, name string) {
	name, project, found := strings.Cut(key, ".")
	if !found {
		project = DefaultProject
	}
	return project, name
}

// ComputeShard hashes key to one of shardCount buckets; see ShardLayout. Stored records
// depend on this function, so it must never change.
func ComputeShard(key string, shardCount uint32) uint32 {
	return uint32(xxhash.Sum64String(key) % uint64(shardCount))
}

// Revision numbers the deploys of one service from 1. A number is never reused, even after
// the service is deleted, so a restore of the cluster leaves a gap. Zero means that no revision is specified.
type Revision uint64

// String returns the form that users see, such as "r3".
func (r Revision) String() string {
	return "r" + strconv.FormatUint(uint64(r), 10)
}

// ParseRevision accepts "r3", "R3" and "3".
func ParseRevision(text string) (Revision, error) {
	number, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(text), "r"), 10, 64)
	if err != nil || number == 0 {
		return 0, fmt.Errorf("revision %q is not a name such as r3", text)
	}
	return Revision(number), nil
}

// FormatHost returns KEY.DOMAIN, or the preview name rN--KEY.DOMAIN for a non-zero revision.
func FormatHost(key string, revision Revision, domain string) string {
	if revision == 0 {
		return key + "." + domain
	}
	return revision.String() + previewSeparator + key + "." + domain
}

// ParseHost is the inverse of FormatHost. host must be lowercase, without port
// or trailing dot. ok is false when host is not a name under domain.
func ParseHost(host, domain string) (key string, revision Revision, ok bool) {
	key, ok = strings.CutSuffix(host, domain)
	if !ok || len(key) < 2 || key[len(key)-1] != '.' {
		return "", 0, false
	}
	key = key[:len(key)-1]
	prefix, previewKey, isPreview := strings.Cut(key, previewSeparator)
	if !isPreview {
		return key, 0, true
	}
	revision, err := ParseRevision(prefix)
	return previewKey, revision, err == nil
}
