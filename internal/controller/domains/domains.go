// Package domains stores custom domains with their certificates, and the routers' shared ACME state.
package domains

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/idna"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/keypair"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	maxKeyPairSize = 32 << 10
	// maxServiceDomainCount lets one transaction delete a service with its domains.
	maxServiceDomainCount = 1000
)

var nameProfile = idna.New(idna.MapForLookup(), idna.VerifyDNSLength(true), idna.BidiRule())

// Registry is safe for concurrent use.
type Registry struct {
	store      *store.Store
	dataKey    *seal.Key
	pushRecord PushFunc

	// These indexes of the live domains are accessed only by an observer and inside store.View.
	byService, byProject domainIndex
	// formerServiceKeys maps a domain to the services whose MovedDomains list it.
	formerServiceKeys map[string][]string
}

// PushFunc returns nil once no host admits requests under an older record of the service.
type PushFunc func(ctx context.Context, serviceKey string) error

// domainIndex maps a service key or project, and then a domain name, to the record.
type domainIndex map[string]map[string]*clusterv1.DomainRecord

func (i domainIndex) addRecord(key string, record *clusterv1.DomainRecord) {
	if i[key] == nil {
		i[key] = map[string]*clusterv1.DomainRecord{}
	}
	i[key][record.Name] = record
}

// NewRegistry returns the registry of the domains in s.
func NewRegistry(s *store.Store, dataKey *seal.Key, pushRecord PushFunc) *Registry {
	r := &Registry{store: s, dataKey: dataKey, pushRecord: pushRecord, byService: domainIndex{}, byProject: domainIndex{}, formerServiceKeys: map[string][]string{}}
	s.Services.Observe(r.observeService)
	s.Domains.Observe(func(name string, previous, current *clusterv1.DomainRecord) {
		delete(r.byService[previous.GetServiceKey()], name)
		delete(r.byProject[getOwner(previous)], name)
		if owner := getOwner(current); owner != "" {
			r.byService.addRecord(current.ServiceKey, current)
			r.byProject.addRecord(owner, current)
		}
	})
	return r
}

// getOwner returns the project that has the domain, or "" if record is nil or a tombstone.
func getOwner(record *clusterv1.DomainRecord) string {
	if record == nil || record.Deleted {
		return ""
	}
	project, _ := naming.SplitKey(record.ServiceKey)
	return project
}

func formatKeyContext(name string) string {
	return "domain/" + name
}

// DecryptRecord returns record with its private key in plain text.
func (r *Registry) DecryptRecord(record *clusterv1.DomainRecord) *clusterv1.DomainRecord {
	if len(record.PrivateKeyPem) == 0 {
		return record
	}
	record = proto.CloneOf(record)
	var err error
	if record.PrivateKeyPem, err = r.dataKey.Open(record.PrivateKeyPem, formatKeyContext(record.Name)); err != nil {
		slog.Error("omitting the certificate of a domain", "domain", record.Name, "error", err)
		record.CertificatePem = nil
	}
	return record
}

func normalizeName(text string) (string, error) {
	name, err := nameProfile.ToASCII(strings.TrimSuffix(strings.TrimSpace(text), "."))
	if err != nil || !strings.Contains(name, ".") || strings.HasSuffix(name, ".") || net.ParseIP(name) != nil {
		return "", rpcerror.NewInvalidArgument("domain %.300q is not a host name such as app.example.com", text)
	}
	return name, nil
}

// NormalizeNames replaces each of names by its lowercase ASCII form.
func NormalizeNames(names []string) (err error) {
	for index, text := range names {
		if names[index], err = normalizeName(text); err != nil {
			return err
		}
	}
	return nil
}

func isWithinDomain(name, domain string) bool {
	return strings.HasSuffix("."+name, "."+domain)
}

func (r *Registry) newRecord(serviceKey string, request *cirrusv1.SetDomainRequest) (*clusterv1.DomainRecord, error) {
	name, err := normalizeName(request.Name)
	if err != nil {
		return nil, err
	}
	if clusterDomain := r.store.Cluster.Get(store.SingletonKey).GetDomain(); isWithinDomain(name, clusterDomain) {
		return nil, rpcerror.NewInvalidArgument("domain %q is under the cluster's domain %q, whose names belong to services", name, clusterDomain)
	}
	record := &clusterv1.DomainRecord{Name: name, ServiceKey: serviceKey}
	if request.CertificatePem+request.PrivateKeyPem != "" {
		record.CertificatePem, err = parseKeyPair(name, []byte(request.CertificatePem), []byte(request.PrivateKeyPem))
		record.PrivateKeyPem = r.dataKey.Seal([]byte(request.PrivateKeyPem), formatKeyContext(name))
	}
	return record, rpcerror.CheckArguments(err)
}

// parseKeyPair returns only the certificates, because one file may hold both them and the key.
func parseKeyPair(name string, certificatePEM, keyPEM []byte) (chainPEM []byte, err error) {
	if size := len(certificatePEM) + len(keyPEM); size > maxKeyPairSize {
		return nil, fmt.Errorf("certificate_pem and private_key_pem have %d bytes, above the maximum of %d", size, maxKeyPairSize)
	}
	pair, err := keypair.Parse(certificatePEM, keyPEM)
	if err != nil {
		return nil, err
	}
	if err := pair.Leaf.VerifyHostname(name); err != nil {
		return nil, fmt.Errorf("certificate_pem: %w", err)
	}
	if time.Now().After(pair.Leaf.NotAfter) {
		return nil, fmt.Errorf("certificate_pem expired at %s", pair.Leaf.NotAfter.Format(time.RFC3339))
	}
	for _, der := range pair.Certificate {
		chainPEM = append(chainPEM, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return chainPEM, nil
}

// SetDomain points a domain at a service. Unless isAdmin, a new name must be within the project's allowed domains.
func (r *Registry) SetDomain(ctx context.Context, serviceKey string, request *cirrusv1.SetDomainRequest, isAdmin bool) (*cirrusv1.Domain, error) {
	record, err := r.newRecord(serviceKey, request)
	if err != nil {
		return nil, err
	}
	err = r.replaceRecord(ctx, record, func(txn *store.Transaction, previous *clusterv1.DomainRecord) error {
		if request.CertificatePem == "" {
			inheritCertificate(record, previous)
		}
		return r.checkAssignment(txn, previous, record, isAdmin)
	})
	return describeDomain(record), err
}

// inheritCertificate gives record the supplied certificate of previous if that is the project's own and has not expired.
func inheritCertificate(record, previous *clusterv1.DomainRecord) {
	record.CertificatePem, record.PrivateKeyPem = nil, nil
	if getOwner(previous) == getOwner(record) && describeDomain(previous).CertificateExpireTime.AsTime().After(time.Now()) {
		record.CertificatePem, record.PrivateKeyPem = previous.CertificatePem, previous.PrivateKeyPem
	}
}

// checkAssignment checks ownership and quotas, and makes txn conditional on the project's quota.
func (r *Registry) checkAssignment(txn *store.Transaction, previous, record *clusterv1.DomainRecord, isAdmin bool) error {
	s := r.store
	projectName := getOwner(record)
	service, project := s.Services.Get(record.ServiceKey), s.Projects.Get(projectName)
	if err := catalog.CheckLive(record.ServiceKey, service); err != nil {
		return err
	}
	switch owner := getOwner(previous); {
	case owner == projectName:
	case !isAdmin && !slices.ContainsFunc(project.GetAllowedDomains(), func(allowed string) bool { return isWithinDomain(record.Name, allowed) }):
		return rpcerror.New(connect.CodePermissionDenied, "domain %q is outside the project's allowed domains %q; an admin can change them with: cirrus project set %s --allowed-domains DOMAIN,...",
			record.Name, project.GetAllowedDomains(), projectName)
	case owner != "" && isAdmin:
		return rpcerror.New(connect.CodeAlreadyExists, "domain %q belongs to project %q", record.Name, owner)
	case owner != "":
		return rpcerror.New(connect.CodeAlreadyExists, "domain %q belongs to another project", record.Name)
	}
	if len(r.byService[service.Key]) >= maxServiceDomainCount && previous.GetServiceKey() != service.Key {
		return rpcerror.New(connect.CodeResourceExhausted, "service %q has the maximum of %d domains", service.Key, maxServiceDomainCount)
	}
	// Rewriting the project unchanged makes this transaction conflict with another addition under the quota.
	if limit := int(project.GetQuota().GetMaxDomains()); limit > 0 && getOwner(previous) == "" {
		if len(r.byProject[projectName]) >= limit {
			return rpcerror.New(connect.CodeResourceExhausted, "project %q has reached its quota of %d domains", projectName, limit)
		}
		s.Projects.Expect(txn, projectName, project.StoreRevision)
		s.Projects.Put(txn, projectName, project)
	}
	return nil
}

// DeleteDomain deletes a domain of project.
func (r *Registry) DeleteDomain(ctx context.Context, project, text string) error {
	name, err := normalizeName(text)
	if err != nil {
		return err
	}
	return r.replaceRecord(ctx, &clusterv1.DomainRecord{Name: name, Deleted: true}, func(_ *store.Transaction, previous *clusterv1.DomainRecord) error {
		if getOwner(previous) != project {
			return rpcerror.NewNotFound("domain %q not found in project %q", name, project)
		}
		return nil
	})
}

// DeleteServiceDomains adds the deletion of a service's domains to txn.
func (r *Registry) DeleteServiceDomains(txn *store.Transaction, serviceKey string) {
	var records []*clusterv1.DomainRecord
	r.store.View(func(int64) { // In one view, serviceKey is no former service of its own domains, so txn writes it once.
		records = slices.Collect(maps.Values(r.byService[serviceKey]))
		r.removeMovedDomains(txn, r.listNames(serviceKey)...)
	})
	for _, record := range records {
		r.store.Domains.Expect(txn, record.Name, record.StoreRevision)
		r.store.Domains.Put(txn, record.Name, &clusterv1.DomainRecord{Name: record.Name, Deleted: true, PreviousServiceKeys: append([]string{serviceKey}, record.PreviousServiceKeys...)})
	}
}

func (r *Registry) listRecords(index domainIndex, key string) (records []*clusterv1.DomainRecord) {
	r.store.View(func(int64) { records = slices.Collect(maps.Values(index[key])) })
	return records
}

// ListDomains returns the domains of a service, or of the whole project if service is empty, sorted by name.
func (r *Registry) ListDomains(project, service string) []*cirrusv1.Domain {
	index, key := r.byProject, project
	if service != "" {
		index, key = r.byService, naming.JoinKey(project, service)
	}
	var domains []*cirrusv1.Domain
	for _, record := range r.listRecords(index, key) {
		domains = append(domains, describeDomain(record))
	}
	slices.SortFunc(domains, func(a, b *cirrusv1.Domain) int { return strings.Compare(a.Name, b.Name) })
	return domains
}

func describeDomain(record *clusterv1.DomainRecord) *cirrusv1.Domain {
	_, service := naming.SplitKey(record.ServiceKey)
	domain := &cirrusv1.Domain{Name: record.Name, Service: service}
	if block, _ := pem.Decode(record.CertificatePem); block != nil {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			domain.CertificateExpireTime = timestamppb.New(certificate.NotAfter)
		}
	}
	return domain
}
