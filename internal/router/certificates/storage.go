package certificates

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/caddyserver/certmagic"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

const (
	callTimeout = 15 * time.Second
	// refreshTimeout bounds the wait for a controller when a local copy exists.
	refreshTimeout = 500 * time.Millisecond
)

type clusterService = clusterv1connect.ClusterServiceClient

// ClusterStorage keeps ACME accounts, challenges and certificates in the
// controllers, so that any router can answer a challenge and each certificate is
// ordered once. A local copy of the certificates serves while no controller does.
type ClusterStorage struct {
	clusterLocker
	local certmagic.FileStorage
}

// NewClusterStorage returns storage with its local copy in directory.
func NewClusterStorage(client *clusterclient.Client, directory string) *ClusterStorage {
	return &ClusterStorage{clusterLocker: clusterLocker{client: client}, local: certmagic.FileStorage{Path: directory}}
}

func invokeWithTimeout[Request, Response any](
	ctx context.Context,
	client *clusterclient.Client,
	method func(clusterService, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := clusterclient.Invoke(ctx, client, method, request)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, fs.ErrNotExist
	}
	return response, err
}

// Store implements certmagic.Storage.
func (s *ClusterStorage) Store(ctx context.Context, key string, value []byte) error {
	if _, err := invokeWithTimeout(ctx, s.client, clusterService.PutAcmeValue, &clusterv1.PutAcmeValueRequest{Key: key, Value: value}); err != nil {
		return fmt.Errorf("store %s: %w", key, err)
	}
	s.storeLocalCopy(ctx, key, value)
	return nil
}

func (s *ClusterStorage) storeLocalCopy(ctx context.Context, key string, value []byte) {
	if !strings.HasPrefix(key, certificatePrefix) {
		return
	}
	if err := s.local.Store(ctx, key, value); err != nil {
		slog.Warn("cannot save the local copy of a certificate", "key", key, "error", err)
	}
}

// Load implements certmagic.Storage.
func (s *ClusterStorage) Load(ctx context.Context, key string) ([]byte, error) {
	value, err := s.loadValue(ctx, key)
	return value.GetValue(), err
}

func (s *ClusterStorage) loadValue(ctx context.Context, key string) (*clusterv1.AcmeValue, error) {
	localCopy, localErr := s.local.Load(ctx, key)
	if localErr == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
	}
	value, err := s.fetchValue(ctx, key)
	switch {
	case err == nil:
		return value, nil
	case localErr == nil && !errors.Is(err, fs.ErrNotExist):
		return &clusterv1.AcmeValue{Value: localCopy}, nil
	}
	return nil, fmt.Errorf("load %s: %w", key, err)
}

// fetchValue reads from a controller, and updates the local copy.
func (s *ClusterStorage) fetchValue(ctx context.Context, key string) (*clusterv1.AcmeValue, error) {
	value, err := invokeWithTimeout(ctx, s.client, clusterService.GetAcmeValue, &clusterv1.GetAcmeValueRequest{Key: key})
	if err == nil {
		s.storeLocalCopy(ctx, key, value.GetValue())
	}
	return value, err
}

// Delete implements certmagic.Storage.
func (s *ClusterStorage) Delete(ctx context.Context, key string) error {
	_, err := invokeWithTimeout(ctx, s.client, clusterService.DeleteAcmeValue, &clusterv1.DeleteAcmeValueRequest{Key: key})
	return errors.Join(err, s.local.Delete(ctx, key))
}

// Exists implements certmagic.Storage.
func (s *ClusterStorage) Exists(ctx context.Context, key string) bool {
	_, err := s.Stat(ctx, key)
	return err == nil
}

// Stat implements certmagic.Storage.
func (s *ClusterStorage) Stat(ctx context.Context, key string) (certmagic.KeyInfo, error) {
	value, err := s.loadValue(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = s.List(ctx, key, false)
		return certmagic.KeyInfo{Key: key}, err
	}
	return certmagic.KeyInfo{Key: key, Modified: time.Unix(0, value.GetModifiedUnixNanos()), Size: int64(len(value.GetValue())), IsTerminal: true}, err
}

// List implements certmagic.Storage.
func (s *ClusterStorage) List(ctx context.Context, path string, recursive bool) ([]string, error) {
	prefix := strings.TrimSuffix(path, "/") + "/"
	response, err := invokeWithTimeout(ctx, s.client, clusterService.ListAcmeKeys, &clusterv1.ListAcmeKeysRequest{Prefix: prefix})
	keys := response.GetKeys()
	if err == nil && len(keys) == 0 {
		err = fs.ErrNotExist
	}
	if err != nil || recursive {
		return keys, err
	}
	for index, key := range keys {
		child, _, _ := strings.Cut(strings.TrimPrefix(key, prefix), "/")
		keys[index] = prefix + child
	}
	return slices.Compact(keys), nil
}
