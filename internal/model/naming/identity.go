package naming

import (
	"cmp"
	"strconv"
	"strings"
)

const identitySeparator = "_"

// ServiceIdentity keys what must not pass to a later service with the same key, such
// as logs and usage. It is ID_KEY, or KEY for a service of the first release, whose ID is zero.
type ServiceIdentity string

// FormatIdentity returns the identity of the service with the given key and ServiceRecord.service_id.
func FormatIdentity(key string, serviceID uint64) ServiceIdentity {
	if serviceID == 0 {
		return ServiceIdentity(key)
	}
	return ServiceIdentity(strconv.FormatUint(serviceID, 16) + identitySeparator + key)
}

// GetKey returns the service's key.
func (i ServiceIdentity) GetKey() string {
	return string(i[strings.Index(string(i), identitySeparator)+1:])
}

// ResolveProjectID returns the ID under which the project of the service key stores
// its artifacts, given ServiceRecord.project_id. An empty one stands for the project's name.
func ResolveProjectID(key, projectID string) string {
	project, _ := SplitKey(key)
	return cmp.Or(projectID, project)
}
