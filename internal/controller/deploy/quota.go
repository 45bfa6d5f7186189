package deploy

import (
	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/naming"
)

// maxDeletedServiceCount bounds the tombstones, idempotency keys and usage records of a project with a quota of services.
const maxDeletedServiceCount = 100_000

// limitToQuota lowers default settings, so that a deploy without settings is within the quota.
func limitToQuota(settings *cirrusv1.Settings, quota *cirrusv1.Quota) *cirrusv1.Settings {
	if limit := quota.GetMaxConcurrency(); limit > 0 {
		settings.MaxConcurrency = new(min(limit, settings.GetMaxConcurrency()))
	}
	if limit := quota.GetMaxMemoryBytes(); limit > 0 {
		settings.MemoryBytes = new(min(limit, settings.GetMemoryBytes()))
	}
	if limit := quota.GetMaxCpuMillicores(); limit > 0 {
		settings.CpuMillicores = new(min(limit, settings.GetCpuMillicores()))
	}
	return settings
}

func checkQuota(settings *cirrusv1.Settings, quota *cirrusv1.Quota) error {
	if limit := quota.GetMaxConcurrency(); limit > 0 && settings.GetMaxConcurrency() > limit {
		return rpcerror.New(connect.CodeResourceExhausted, "max_concurrency %d is above the project's quota of %d", settings.GetMaxConcurrency(), limit)
	}
	if limit := quota.GetMaxMemoryBytes(); limit > 0 && settings.GetMemoryBytes() > limit {
		return rpcerror.New(connect.CodeResourceExhausted, "memory %s is above the project's quota of %s", byteSize(settings.GetMemoryBytes()), byteSize(limit))
	}
	if limit := quota.GetMaxCpuMillicores(); limit > 0 && settings.GetCpuMillicores() > limit {
		return rpcerror.New(connect.CodeResourceExhausted, "cpu %v is above the project's quota of %v", float64(settings.GetCpuMillicores())/1000, float64(limit)/1000)
	}
	return nil
}

// reserveService makes a.txn conditional on the project having room for one more service.
func (d *Deployer) reserveService(a *attempt, project string) error {
	var record *controllerv1.ProjectRecord
	var serviceCount int
	d.config.Store.View(func(int64) {
		record, serviceCount = d.config.Store.Projects.Get(project), d.config.Catalog.CountServices(project)
	})
	if record.GetDeleting() || (record == nil && project != naming.DefaultProject) {
		return rpcerror.NewFailedPrecondition("project %q is being deleted", project)
	}
	if err := a.checkProject(record); err != nil {
		return err
	}
	d.config.Store.Projects.Expect(a.txn, project, record.GetStoreRevision())
	if limit := int(record.GetQuota().GetMaxServices()); limit > 0 {
		if serviceCount >= limit {
			return rpcerror.New(connect.CodeResourceExhausted, "project %q has reached its quota of %d services", project, limit)
		}
		if count := d.config.Usage.CountServices(project); count >= limit+maxDeletedServiceCount {
			return rpcerror.New(connect.CodeResourceExhausted, "project %q has created %d services, and its quota of %d allows %d more that are deleted; an admin can raise --max-services",
				project, count, limit, maxDeletedServiceCount)
		}
		// The write makes concurrent creations conflict, so each counts the others.
		d.config.Store.Projects.Put(a.txn, project, record)
	}
	return nil
}
