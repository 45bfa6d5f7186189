package access

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/usage"
	"cirrus.example/cirrus/internal/model/naming"
)

// findProject returns nil for the default project while it has no quota.
func (m *Manager) findProject(name string) (*controllerv1.ProjectRecord, error) {
	record := m.store.Projects.Get(name)
	if record == nil && name != naming.DefaultProject {
		return nil, rpcerror.NewNotFound("project %.60q not found", name)
	}
	return record, nil
}

// ListProjectNames returns the names in ascending order.
func (m *Manager) ListProjectNames() []string {
	names := append(m.store.Projects.ListKeys(), naming.DefaultProject)
	slices.Sort(names)
	return slices.Compact(names)
}

// PutProject creates a project, or changes the fields of its quota that quota sets.
// A nil allowedDomains keeps the earlier list.
func (m *Manager) PutProject(ctx context.Context, name string, quota *cirrusv1.Quota, allowedDomains *cirrusv1.DomainList) error {
	if err := rpcerror.CheckArguments(naming.ValidateName("project", name)); err != nil {
		return err
	}
	for field, value := range quota.ProtoReflect().Range {
		if value.Int() < 0 {
			return rpcerror.NewInvalidArgument("%s %d is negative", field.Name(), value.Int())
		}
	}
	_, err := m.store.Update(ctx, func(txn *store.Transaction) error {
		previous := m.store.Projects.Get(name)
		if previous.GetDeleting() {
			return rpcerror.NewFailedPrecondition("project %q is being deleted; delete it again to finish", name)
		}
		record := &controllerv1.ProjectRecord{Name: name, Id: previous.GetId(), Quota: &cirrusv1.Quota{}, AllowedDomains: previous.GetAllowedDomains()}
		if previous == nil && name != naming.DefaultProject {
			record.Id = strings.ToLower(rand.Text()) // It has the syntax of a name, as package artifacts requires.
		}
		if allowedDomains != nil {
			record.AllowedDomains = allowedDomains.Names
		}
		proto.Merge(record.Quota, previous.GetQuota())
		proto.Merge(record.Quota, quota)
		m.store.Projects.Expect(txn, name, previous.GetStoreRevision())
		m.store.Projects.Put(txn, name, record)
		return nil
	})
	return err
}

// DeleteProject implements a call of the admin API. Its first write makes every
// concurrent creation of a service or token in the project fail.
func (m *Manager) DeleteProject(ctx context.Context, request *cirrusv1.DeleteProjectRequest) (*cirrusv1.DeleteProjectResponse, error) {
	name := request.Name
	if name == naming.DefaultProject {
		return nil, rpcerror.NewInvalidArgument("project %q cannot be deleted", name)
	}
	if err := m.checkEmpty(name); err != nil {
		return nil, err
	}
	return &cirrusv1.DeleteProjectResponse{}, store.RetryConflicts(ctx, func() error {
		markRevision, err := m.markDeleting(ctx, name, true)
		if err != nil {
			return err
		}
		if notEmpty := m.checkEmpty(name); notEmpty != nil {
			_, err = m.markDeleting(ctx, name, false)
			return errors.Join(notEmpty, err)
		}
		if err := m.deleteDependents(ctx, name); err != nil {
			return err
		}
		txn := m.store.Begin()
		m.store.Projects.Expect(txn, name, markRevision)
		m.store.Projects.Delete(txn, name)
		_, err = txn.Commit(ctx)
		return err
	})
}

func (m *Manager) checkEmpty(project string) error {
	if count := m.catalog.CountServices(project); count > 0 && project != "" {
		return rpcerror.NewFailedPrecondition("project %q still has %d services; delete them first", project, count)
	}
	return nil
}

func (m *Manager) markDeleting(ctx context.Context, name string, isDeleting bool) (int64, error) {
	return m.store.Update(ctx, func(txn *store.Transaction) error {
		record, err := m.findProject(name)
		m.store.Projects.Expect(txn, name, record.GetStoreRevision())
		m.store.Projects.Put(txn, name, &controllerv1.ProjectRecord{Name: name, Id: record.GetId(), Quota: record.GetQuota(), AllowedDomains: record.GetAllowedDomains(), Deleting: isDeleting})
		return err
	})
}

// deleteDependents removes what a later project with the same name must not inherit.
func (m *Manager) deleteDependents(ctx context.Context, name string) error {
	tokenIDs := slices.DeleteFunc(m.store.Tokens.ListKeys(), func(id string) bool { return m.store.Tokens.Get(id).GetToken().GetProject() != name })
	usageKeys := slices.DeleteFunc(m.store.Usage.ListKeys(), func(key string) bool {
		project, _ := naming.SplitKey(key)
		return project != name
	})
	return errors.Join(m.store.Tokens.DeleteKeys(ctx, tokenIDs), usage.DeleteRecords(ctx, m.store, usageKeys))
}
