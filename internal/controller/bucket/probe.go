package bucket

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/minio/minio-go/v7"

	"cirrus.example/cirrus/internal/cluster/health"
)

// probeInterval is long because S3 providers charge for each request.
const probeInterval = 30 * time.Second

func (b *Bucket) getProbeDirectory() string { return path.Join(path.Dir(b.prefix), "probes") }

// NewProbe returns a probe of every permission that artifacts need. It writes, reads, lists
// and deletes an empty object that only the named controller uses.
func (b *Bucket) NewProbe(controllerName string) health.Probe {
	key := path.Join(b.getProbeDirectory(), controllerName)
	return health.Probe{Name: "bucket " + b.name, Interval: probeInterval, Run: func(ctx context.Context) error {
		if err := b.writeObject(ctx, key, nil); err != nil {
			return fmt.Errorf("write: %w", err)
		}
		if _, err := b.readObject(ctx, key); err != nil {
			return fmt.Errorf("read: %w", err)
		}
		if _, err := b.listObjects(ctx, path.Dir(key)); err != nil {
			return err
		}
		if err := b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}); err != nil {
			return fmt.Errorf("delete: %w", err)
		}
		return nil
	}}
}
