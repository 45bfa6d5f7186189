package artifacts

import (
	"context"

	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
)

// CheckBucketFlag returns an error if the cluster has artifacts in a bucket, and this controller has none.
func (r *Repository) CheckBucketFlag() error {
	if count := r.bucketArtifactCount.Load(); count > 0 && r.config.Bucket == nil {
		return rpcerror.NewFailedPrecondition("%d of the artifacts are in a bucket, but controller %q has no --artifact-bucket", count, r.config.Identity.Name)
	}
	return nil
}

// ConfirmLoss takes an artifact with a blob that was not found. It returns an
// error if the likely cause is this controller's --artifact-bucket, and not a loss.
func (r *Repository) ConfirmLoss(ctx context.Context, project, digest string) error {
	record := r.config.Store.Artifacts.Get(store.FormatArtifactKey(project, digest))
	if !record.GetInBucket() {
		return nil
	}
	if r.config.Bucket == nil {
		return r.CheckBucketFlag()
	}
	if record.BucketLocationHash == r.config.Bucket.ComputeLocationHash() {
		return nil
	}
	isEmpty, err := r.config.Bucket.IsEmpty(ctx)
	if isEmpty {
		return rpcerror.NewFailedPrecondition("the --artifact-bucket of controller %q has no artifact of this cluster; check its name and prefix, or deploy any service if the bucket has lost them all", r.config.Identity.Name)
	}
	return err
}
