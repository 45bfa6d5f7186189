// Package artifacts keeps artifacts durable: on a majority of the controllers'
// disks, or in an S3 bucket. It also repairs lost copies and collects garbage.
package artifacts

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/api/controller/v1/controllerv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/blobdisk"
	"cirrus.example/cirrus/internal/controller/bucket"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// The calls of a bucket mostly wait. A copy between disks has its blobs in the memory of both controllers.
	bucketParallelism = 8
	diskParallelism   = 4
	peerBlobTimeout   = 10 * time.Second
	maxDigestCount    = 20_000
	repairQueueLength = 4096
)

// Config configures a Repository.
type Config struct {
	Identity *pki.Identity
	Store    *store.Store
	Catalog  *catalog.Catalog
	Disk     *blobdisk.Disk
	// Bucket, if not nil, stores new artifacts, and Disk only caches them.
	Bucket      *bucket.Bucket
	ListMembers func() []*controllerv1.Member
	// ConfirmStore returns nil if other nodes confirm that the store does not stem from an old disk.
	ConfirmStore func(context.Context, *store.Store) error
	// GarbageRetention is how long an unreferenced artifact or blob is kept, and the
	// interval between two passes of repair and collection.
	GarbageRetention time.Duration
}

// Repository is safe for concurrent use. It implements controllerv1connect.RepositoryServiceHandler.
type Repository struct {
	config     Config
	httpClient *http.Client
	// preferredPeer is the index of the member that last supplied a blob.
	preferredPeer atomic.Int64
	// repairQueue has the keys of artifacts that have just become durable.
	repairQueue chan string
	// passSignal makes the next pass of Run due.
	passSignal chan struct{}
	// bucketSizes, by project, is accessed only by an observer and inside store.View.
	bucketSizes map[string]int64
	// bucketArtifactCount is the number of records with InBucket.
	bucketArtifactCount atomic.Int64
	// manifestBytes bounds the total size of the manifests that are being parsed.
	manifestBytes *semaphore.Weighted

	mutex sync.Mutex
	// repairErrors has, by key, why the last repair left an artifact incomplete on this disk.
	repairErrors map[string]error
	// unrepairedKeys has the durable artifacts that this process has not yet tried to copy to its disk.
	unrepairedKeys map[string]bool
	// hasRepairedAll is set by the first pass over all artifacts.
	hasRepairedAll bool
	// diskOnlySizes has, by project, the bytes of the artifacts that were stored before the cluster had a bucket.
	diskOnlySizes map[string]int64
	// reservedSizes has, by project, the bytes of the new artifacts that are being copied to the bucket.
	reservedSizes map[string]int64
	// holdCounts has, by key, the number of unreleased calls of holdArtifact.
	holdCounts map[string]int
	// confirmedAt is when ConfirmStore first succeeded, or zero.
	confirmedAt time.Time

	verifications verificationGroup
	layers        *layerIndex
}

// New returns a repository. Its background work starts with Run.
func New(config Config) *Repository {
	r := &Repository{
		config:         config,
		httpClient:     node.NewRPCClient(config.Identity, pki.RoleController, ""),
		repairQueue:    make(chan string, repairQueueLength),
		bucketSizes:    map[string]int64{},
		passSignal:     make(chan struct{}, 1),
		reservedSizes:  map[string]int64{},
		holdCounts:     map[string]int{},
		repairErrors:   map[string]error{},
		unrepairedKeys: map[string]bool{},
		manifestBytes:  semaphore.NewWeighted(artifact.MaxBlobSize),
		layers:         newLayerIndex(config.Store),
	}
	startRevision := config.Store.GetRevision()
	config.Store.Artifacts.Observe(func(key string, previous, current *controllerv1.ArtifactRecord) {
		project, _ := splitKey(key)
		r.bucketSizes[project] += getBucketSize(current) - getBucketSize(previous)
		if current.GetInBucket() && !previous.GetInBucket() {
			r.bucketArtifactCount.Add(1)
		} else if previous.GetInBucket() && !current.GetInBucket() {
			r.bucketArtifactCount.Add(-1)
		}
		if current.GetDurable() != previous.GetDurable() {
			r.setUnrepaired(key, current.GetDurable() && !current.InBucket)
		}
		if current.GetDurable() && !previous.GetDurable() && current.StoreRevision > startRevision {
			select {
			case r.repairQueue <- key:
			default: // The next pass finds it.
			}
		}
	})
	return r
}

func splitKey(artifactKey string) (project, digest string) {
	project, digest, _ = strings.Cut(artifactKey, "/")
	return project, digest
}

func validateBlobName(project, digest string) error {
	return rpcerror.CheckArguments(naming.ValidateArtifactProject(project), artifact.ValidateDigest(digest))
}

// FindMissingBlobs returns the digests that a client must upload to this controller.
func (r *Repository) FindMissingBlobs(ctx context.Context, project string, digests []string) ([]string, error) {
	if len(digests) > maxDigestCount {
		return nil, rpcerror.NewInvalidArgument("digests has %d entries, above the maximum of %d", len(digests), maxDigestCount)
	}
	isPresent := make([]bool, len(digests))
	err := forEachParallel(ctx, bucketParallelism, digests, func(ctx context.Context, index int, digest string) error {
		if err := validateBlobName(project, digest); err != nil {
			return err
		}
		// A corrupt file or object counts as missing, since an upload may be the only way to replace it.
		if r.config.Disk.Retain(project, digest) {
			_, _, err := r.readLocalBlob(project, digest)
			isPresent[index] = err == nil
		}
		if isPresent[index] || r.config.Bucket == nil {
			return nil
		}
		_, err := r.config.Bucket.Get(ctx, project, digest, artifact.NewBlobVerifier(digest))
		isPresent[index] = err == nil
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	var missing []string
	for index, digest := range digests {
		if !isPresent[index] {
			missing = append(missing, digest)
		}
	}
	return missing, err
}

// PutBlob verifies an uploaded blob and stores it on this controller only.
func (r *Repository) PutBlob(project, digest string, data []byte) error {
	if err := validateBlobName(project, digest); err != nil {
		return err
	}
	if _, err := artifact.VerifyBlob(digest, data); err != nil {
		return rpcerror.CheckArguments(err)
	}
	return r.config.Disk.Put(project, digest, data)
}

// GetBlob returns a verified, encoded blob and the size of its content, from wherever it is stored.
// The error has connect.CodeNotFound only if every possible source denied having it.
func (r *Repository) GetBlob(ctx context.Context, project, digest string) (data []byte, contentSize int, err error) {
	if err := validateBlobName(project, digest); err != nil {
		return nil, 0, err
	}
	if data, contentSize, err = r.readLocalBlob(project, digest); err == nil {
		return data, contentSize, nil
	}
	var failures []error
	recordFailure := func(err error) {
		if !errors.Is(err, fs.ErrNotExist) && connect.CodeOf(err) != connect.CodeNotFound {
			failures = append(failures, err)
		}
	}
	recordFailure(err)
	verify := func(data []byte) (err error) {
		contentSize, err = artifact.VerifyBlob(digest, data)
		return err
	}
	if r.config.Bucket != nil {
		if data, err = r.config.Bucket.Get(ctx, project, digest, verify); err == nil {
			return data, contentSize, nil
		}
		recordFailure(err)
	}
	members, firstIndex := r.config.ListMembers(), int(r.preferredPeer.Load())
	for offset := range members {
		index := (firstIndex + offset) % len(members)
		if data, err = r.fetchFromPeer(ctx, members[index], project, digest, verify); err == nil {
			r.preferredPeer.Store(int64(index))
			return data, contentSize, nil
		}
		recordFailure(err)
	}
	if len(failures) > 0 {
		return nil, 0, rpcerror.NewUnavailable("%w %s: %v", errBlobMissing, digest, errors.Join(failures...))
	}
	return nil, 0, rpcerror.NewNotFound("%w %s", errBlobMissing, digest)
}

// HasLocalBlob reports whether this controller's disk has a file for the blob. It does not verify the file.
func (r *Repository) HasLocalBlob(project, digest string) bool {
	return validateBlobName(project, digest) == nil && r.config.Disk.Contains(project, digest)
}

// readLocalBlob starts a pass of repair if it finds the file corrupt.
func (r *Repository) readLocalBlob(project, digest string) (data []byte, contentSize int, err error) {
	data, contentSize, err = r.config.Disk.Get(project, digest)
	if errors.Is(err, blobdisk.ErrCorrupt) {
		select {
		case r.passSignal <- struct{}{}:
		default:
		}
	}
	return data, contentSize, err
}

var errBlobMissing = errors.New("no reachable controller has blob")

func (r *Repository) fetchFromPeer(ctx context.Context, peer *controllerv1.Member, project, digest string, verify func([]byte) error) ([]byte, error) {
	if peer.Name == r.config.Identity.Name || peer.ClusterAddress == "" {
		return nil, fs.ErrNotExist
	}
	ctx, cancel := context.WithTimeout(ctx, peerBlobTimeout)
	defer cancel()
	response, err := r.newPeerClient(peer).GetLocalBlob(ctx, connect.NewRequest(&controllerv1.GetLocalBlobRequest{Project: project, Digest: digest}))
	if err != nil {
		return nil, err
	}
	return response.Msg.Data, verify(response.Msg.Data)
}

func (r *Repository) newPeerClient(peer *controllerv1.Member) controllerv1connect.RepositoryServiceClient {
	return controllerv1connect.NewRepositoryServiceClient(r.httpClient, node.FormatRPCURL(peer.ClusterAddress), connect.WithAcceptCompression("gzip", nil, nil))
}

// GetLocalBlob implements controllerv1connect.RepositoryServiceHandler.
func (r *Repository) GetLocalBlob(ctx context.Context, request *connect.Request[controllerv1.GetLocalBlobRequest]) (*connect.Response[controllerv1.GetLocalBlobResponse], error) {
	if err := validateBlobName(request.Msg.Project, request.Msg.Digest); err != nil {
		return nil, err
	}
	data, _, err := r.readLocalBlob(request.Msg.Project, request.Msg.Digest)
	if errors.Is(err, fs.ErrNotExist) && r.config.Bucket != nil { // The caller may have no bucket, or the wrong one.
		data, err = r.config.Bucket.Get(ctx, request.Msg.Project, request.Msg.Digest, artifact.NewBlobVerifier(request.Msg.Digest))
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = connect.NewError(connect.CodeNotFound, err)
	}
	return connect.NewResponse(&controllerv1.GetLocalBlobResponse{Data: data}), err
}

// forEachParallel stops at the first error.
func forEachParallel[T any](ctx context.Context, parallelism int, items []T, visit func(ctx context.Context, index int, item T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for index := 0; index < len(items) && groupContext.Err() == nil; index++ {
		group.Go(func() error { return visit(groupContext, index, items[index]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
