package domains

import (
	"context"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
)

// AcmeStorage implements the ACME calls of clusterv1connect.ClusterServiceHandler.
type AcmeStorage struct {
	store   *store.Store
	dataKey *seal.Key
}

// NewAcmeStorage returns a storage that encrypts its values with dataKey.
func NewAcmeStorage(s *store.Store, dataKey *seal.Key) *AcmeStorage {
	return &AcmeStorage{store: s, dataKey: dataKey}
}

func formatAcmeContext(key string) string {
	return "acme/" + key
}

// GetAcmeValue is a linearizable read.
func (a *AcmeStorage) GetAcmeValue(ctx context.Context, request *connect.Request[clusterv1.GetAcmeValueRequest]) (*connect.Response[clusterv1.AcmeValue], error) {
	if _, err := a.store.Sync(ctx); err != nil {
		return nil, err
	}
	record, err := a.store.AcmeValues.Read(ctx, request.Msg.Key)
	if err != nil {
		return nil, err
	}
	if record == nil {
		return nil, rpcerror.NewNotFound("ACME key %q not found", request.Msg.Key)
	}
	value, err := a.dataKey.Open(record.SealedValue, formatAcmeContext(request.Msg.Key))
	return connect.NewResponse(&clusterv1.AcmeValue{Value: value, ModifiedUnixNanos: record.ModifiedUnixNanos}), err
}

// PutAcmeValue creates or replaces a value.
func (a *AcmeStorage) PutAcmeValue(ctx context.Context, request *connect.Request[clusterv1.PutAcmeValueRequest]) (*connect.Response[clusterv1.PutAcmeValueResponse], error) {
	key := request.Msg.Key
	_, err := a.store.Update(ctx, func(txn *store.Transaction) error {
		a.store.AcmeValues.Put(txn, key, &controllerv1.AcmeRecord{SealedValue: a.dataKey.Seal(request.Msg.Value, formatAcmeContext(key)), ModifiedUnixNanos: time.Now().UnixNano()})
		a.announceCertificate(txn, key)
		return nil
	})
	return connect.NewResponse(&clusterv1.PutAcmeValueResponse{}), err
}

// announceCertificate rewrites the record of the domain unchanged if key has the
// form certificates/ISSUER/DOMAIN/FILE. The feed then makes every router copy the certificate.
func (a *AcmeStorage) announceCertificate(txn *store.Transaction, key string) {
	record := a.store.Domains.Get(path.Base(path.Dir(key)))
	if strings.HasPrefix(key, "certificates/") && record != nil && !record.Deleted {
		a.store.Domains.Expect(txn, record.Name, record.StoreRevision)
		a.store.Domains.Put(txn, record.Name, record)
	}
}

// DeleteAcmeValue deletes a key and the keys below it.
func (a *AcmeStorage) DeleteAcmeValue(ctx context.Context, request *connect.Request[clusterv1.DeleteAcmeValueRequest]) (*connect.Response[clusterv1.DeleteAcmeValueResponse], error) {
	keys, err := a.listKeys(ctx, strings.TrimSuffix(request.Msg.Key, "/")+"/")
	if err == nil {
		err = a.store.AcmeValues.DeleteKeys(ctx, append(keys, request.Msg.Key))
	}
	return connect.NewResponse(&clusterv1.DeleteAcmeValueResponse{}), err
}

// ListAcmeKeys is a linearizable read.
func (a *AcmeStorage) ListAcmeKeys(ctx context.Context, request *connect.Request[clusterv1.ListAcmeKeysRequest]) (*connect.Response[clusterv1.ListAcmeKeysResponse], error) {
	keys, err := a.listKeys(ctx, request.Msg.Prefix)
	return connect.NewResponse(&clusterv1.ListAcmeKeysResponse{Keys: keys}), err
}

func (a *AcmeStorage) listKeys(ctx context.Context, prefix string) (keys []string, err error) {
	revision, err := a.store.Sync(ctx)
	if err != nil {
		return nil, err
	}
	err = a.store.AcmeValues.Scan(ctx, prefix, revision, func(key string, _ *controllerv1.AcmeRecord) error {
		keys = append(keys, key)
		return nil
	})
	return keys, err
}

// SetAcmeLock compares wall clocks. A skew can at worst make two routers order the same certificate.
func (a *AcmeStorage) SetAcmeLock(ctx context.Context, request *connect.Request[clusterv1.SetAcmeLockRequest]) (*connect.Response[clusterv1.SetAcmeLockResponse], error) {
	locks, name, response := a.store.AcmeLocks, request.Msg.Name, &clusterv1.SetAcmeLockResponse{}
	_, err := a.store.Update(ctx, func(txn *store.Transaction) error {
		lock, err := locks.Read(ctx, name)
		now := time.Now().UnixNano()
		locks.Expect(txn, name, lock.GetStoreRevision())
		response.Succeeded = lock.GetOwner() == request.Msg.Owner || lock.GetExpireUnixNanos() < now
		if response.Succeeded && request.Msg.TtlNanos == 0 {
			locks.Delete(txn, name)
		} else if response.Succeeded {
			locks.Put(txn, name, &controllerv1.LockRecord{Owner: request.Msg.Owner, ExpireUnixNanos: now + request.Msg.TtlNanos})
		}
		return err
	})
	return connect.NewResponse(response), err
}
