package domains

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/store"
)

const (
	// migrationParallelism lets etcd batch the fsyncs of MigrateDomainLists.
	migrationParallelism = 32
	migrationRetryDelay  = time.Second
	// maxMovedDomainCount bounds ServiceRecord.moved_domains.
	maxMovedDomainCount = 32
	// maxFormerServiceCount keeps the deletion of a service with its domains below store.MaxOperationCount.
	maxFormerServiceCount = 64
)

// checkFunc decides, inside store.View, whether previous may be replaced. previous may be nil.
type checkFunc func(txn *store.Transaction, previous *clusterv1.DomainRecord) error

// replaceRecord commits record together with the domain lists of the services that gain
// and lose the domain. It returns nil once no gate admits the domain for any other service.
func (r *Registry) replaceRecord(ctx context.Context, record *clusterv1.DomainRecord, check checkFunc) error {
	_, err := r.store.Update(ctx, func(txn *store.Transaction) error {
		// The previous change may have been interrupted between its commit and its push.
		// This change overwrites PreviousServiceKeys, so it completes that push first.
		previous := r.store.Domains.Get(record.Name)
		err := r.pushServices(ctx, previous.GetPreviousServiceKeys())
		if err == nil {
			r.store.View(func(int64) { err = r.planReplacement(txn, previous, record, check) })
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.pushServices(ctx, append([]string{record.ServiceKey}, record.PreviousServiceKeys...))
}

func (r *Registry) planReplacement(txn *store.Transaction, previous, record *clusterv1.DomainRecord, check checkFunc) error {
	if err := check(txn, previous); err != nil {
		return err
	}
	record.PreviousServiceKeys = nil
	if key := previous.GetServiceKey(); key != "" && key != record.ServiceKey {
		record.PreviousServiceKeys = []string{key}
		var movedNames []string
		if !record.Deleted {
			movedNames = []string{record.Name}
		}
		r.putDomainList(txn, r.store.Services.Get(key), slices.DeleteFunc(r.listNames(key), func(name string) bool { return name == record.Name }), movedNames...)
	}
	if record.Deleted {
		record.PreviousServiceKeys = append(record.PreviousServiceKeys, r.removeMovedDomains(txn, record.Name)...)
	} else {
		service := r.store.Services.Get(record.ServiceKey)
		r.putDomainList(txn, service, append(r.listNames(record.ServiceKey), record.Name))
	}
	r.store.Domains.Expect(txn, record.Name, previous.GetStoreRevision())
	r.store.Domains.Put(txn, record.Name, record)
	return nil
}

// removeMovedDomains removes names from the MovedDomains of at most maxFormerServiceCount
// services, and returns their keys. It must be called inside store.View.
func (r *Registry) removeMovedDomains(txn *store.Transaction, names ...string) (serviceKeys []string) {
	for _, name := range names {
		serviceKeys = append(serviceKeys, r.formerServiceKeys[name]...)
	}
	slices.Sort(serviceKeys)
	serviceKeys = slices.Compact(serviceKeys)
	serviceKeys = serviceKeys[:min(len(serviceKeys), maxFormerServiceCount)]
	for _, key := range serviceKeys {
		service := r.store.Services.Get(key)
		service.MovedDomains = slices.DeleteFunc(service.MovedDomains, func(name string) bool { return slices.Contains(names, name) })
		r.putDomainList(txn, service, r.listNames(key))
	}
	return serviceKeys
}

// observeService maintains formerServiceKeys.
func (r *Registry) observeService(key string, previous, current store.EncodedRecord[*clusterv1.ServiceRecord]) {
	for _, name := range previous.Decode().GetMovedDomains() {
		r.formerServiceKeys[name] = slices.DeleteFunc(r.formerServiceKeys[name], func(other string) bool { return other == key })
		if len(r.formerServiceKeys[name]) == 0 {
			delete(r.formerServiceKeys, name)
		}
	}
	for _, name := range current.Decode().GetMovedDomains() {
		r.formerServiceKeys[name] = append(r.formerServiceKeys[name], key)
	}
}

// listNames returns the sorted domains of a service. It must be called inside store.View.
func (r *Registry) listNames(serviceKey string) []string {
	return slices.Sorted(maps.Keys(r.byService[serviceKey]))
}

// putDomainList also makes txn conflict with a concurrent change or deletion of the service.
func (r *Registry) putDomainList(txn *store.Transaction, service *clusterv1.ServiceRecord, names []string, movedNames ...string) {
	slices.Sort(names)
	service.Domains, service.Generation = slices.Compact(names), 0
	movedNames = slices.DeleteFunc(slices.Concat(service.MovedDomains, movedNames), func(name string) bool { return slices.Contains(service.Domains, name) })
	service.MovedDomains = movedNames[max(0, len(movedNames)-maxMovedDomainCount):]
	r.store.Services.Expect(txn, service.Key, service.StoreRevision)
	r.store.Services.Put(txn, service.Key, service)
}

// pushServices skips empty keys.
func (r *Registry) pushServices(ctx context.Context, serviceKeys []string) error {
	for _, key := range serviceKeys {
		if key == "" {
			continue
		}
		if err := r.pushRecord(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// MigrateDomainLists fills ServiceRecord.domains, which the first release did not store.
// It retries until it has succeeded or ctx ends. Gates refuse a custom domain until then.
func (r *Registry) MigrateDomainLists(ctx context.Context) error {
	for {
		err := r.putMissingLists(ctx)
		if err == nil || ctx.Err() != nil {
			return nil
		}
		slog.Warn("cannot add custom domains to the service records", "error", err)
		time.Sleep(migrationRetryDelay)
	}
}

func (r *Registry) putMissingLists(ctx context.Context) error {
	var serviceKeys []string
	r.store.View(func(int64) { serviceKeys = slices.DeleteFunc(slices.Collect(maps.Keys(r.byService)), r.isListCurrent) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(migrationParallelism)
	for _, key := range serviceKeys {
		group.Go(func() error {
			_, err := r.store.Update(ctx, func(txn *store.Transaction) error {
				r.store.View(func(int64) { r.putDomainList(txn, r.store.Services.Get(key), r.listNames(key)) })
				return nil
			})
			return err
		})
	}
	return group.Wait()
}

func (r *Registry) isListCurrent(serviceKey string) bool {
	service := r.store.Services.Get(serviceKey)
	return !catalog.IsLive(service) || slices.Equal(service.Domains, r.listNames(serviceKey))
}
