package domains

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

// maxExpiryCount bounds the series that tenants can add to the operator's metrics.
const maxExpiryCount = 100

// ExpiryReader reads the expiry of supplied certificates. It is safe for concurrent use.
type ExpiryReader struct {
	Store *store.Store

	mutex sync.Mutex
	// expiries has the records of the last call, so that each certificate is parsed once.
	expiries map[*clusterv1.DomainRecord]time.Time
}

// ListEarliest returns the maxExpiryCount earliest expiries by domain name.
func (r *ExpiryReader) ListEarliest() map[string]time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expiries := map[*clusterv1.DomainRecord]time.Time{}
	for _, record := range r.Store.Domains.List() {
		if expiry, isParsed := r.expiries[record]; isParsed {
			expiries[record] = expiry
		} else if len(record.CertificatePem) > 0 {
			expiries[record] = describeDomain(record).CertificateExpireTime.AsTime()
		}
	}
	r.expiries = expiries
	records := slices.SortedFunc(maps.Keys(expiries), func(a, b *clusterv1.DomainRecord) int {
		return cmp.Or(expiries[a].Compare(expiries[b]), cmp.Compare(a.Name, b.Name))
	})
	earliest := map[string]time.Time{}
	for _, record := range records[:min(len(records), maxExpiryCount)] {
		earliest[record.Name] = expiries[record]
	}
	return earliest
}
