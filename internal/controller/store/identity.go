package store

import (
	"cmp"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

// GetProjectID returns the ID of the project that now has the given name. Artifacts are stored under it.
func (s *Store) GetProjectID(project string) string {
	return cmp.Or(s.Projects.Get(project).GetId(), project)
}

// GetServiceIdentity returns the identity of the service of record, which may be nil.
func GetServiceIdentity(record *clusterv1.ServiceRecord) naming.ServiceIdentity {
	return naming.FormatIdentity(record.GetKey(), record.GetServiceId())
}
