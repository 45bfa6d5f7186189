package publicapi

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/artifacts"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/appconfig"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	maxProjectUploadCount = 32
	// maxProjectArchiveCount is lower, because an import holds its whole list of files.
	maxProjectArchiveCount = 4
	// maxProjectStreamCount bounds the running and waiting HTTP/2 uploads, each of which has its receive window in memory.
	maxProjectStreamCount = 512
	uploadStallTimeout    = 30 * time.Second
)

// limitUploads bounds the request bodies that one project's tokens have in memory. Further uploads wait unread.
// An upload that sends nothing for stallTimeout fails, and so releases its slot.
func limitUploads(handler http.Handler, maxCount int64, stallTimeout time.Duration) http.Handler {
	var semaphores sync.Map
	var streams quota.Counter
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		project := access.GetPrincipal(r.Context()).Project
		var streamCharge quota.Charge
		if r.ProtoMajor == 2 && !streamCharge.TryAcquire(&streams, project, maxProjectStreamCount) {
			_ = connect.NewErrorWriter().Write(w, r, rpcerror.NewUnavailable("the project has %d unfinished uploads; repeat this one later", maxProjectStreamCount))
			return
		}
		defer streamCharge.Release()
		value, _ := semaphores.LoadOrStore(project, semaphore.NewWeighted(maxCount))
		if uploads := value.(*semaphore.Weighted); uploads.Acquire(r.Context(), 1) == nil {
			defer uploads.Release(1)
			limited := *r // The server inspects the type of r.Body to decide whether to drain it.
			limited.Body = uploadBody{r.Body, r.Context(), http.NewResponseController(w), stallTimeout}
			handler.ServeHTTP(w, &limited)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}

// FindMissingBlobs returns the blobs that the caller must upload.
func (s *Server) FindMissingBlobs(ctx context.Context, request *cirrusv1.FindMissingBlobsRequest) (*cirrusv1.FindMissingBlobsResponse, error) {
	project, err := s.authorizeUpload(ctx, request.Project)
	if err != nil {
		return nil, err
	}
	missing, err := s.Repository.FindMissingBlobs(ctx, s.Store.GetProjectID(project), request.Digests)
	return &cirrusv1.FindMissingBlobsResponse{Digests: missing}, err
}

// UploadBlob stores one blob until a deploy uses it.
func (s *Server) UploadBlob(ctx context.Context, request *cirrusv1.UploadBlobRequest) (*cirrusv1.UploadBlobResponse, error) {
	project, err := s.authorizeUpload(ctx, request.Project)
	if err != nil {
		return nil, err
	}
	return &cirrusv1.UploadBlobResponse{}, s.putBlob(project, s.Store.GetProjectID(project), request.Digest, request.Data)
}

func (s *Server) putBlob(project, projectID, digest string, data []byte) error {
	if err := artifacts.CheckQuota(s.Store.Projects.Get(project), s.Repository.GetStorageSize(projectID)+int64(len(data))); err != nil {
		return err
	}
	return s.Repository.PutBlob(projectID, digest, data)
}

type archiveResponse struct {
	ArtifactDigest      string   `json:"artifactDigest"`
	Image               string   `json:"image,omitempty"`
	ExcludedCredentials []string `json:"excludedCredentials,omitempty"`
}

// archiveHandler converts a tar archive to an artifact, for clients such as curl that cannot build a manifest.
// putBlob takes encoded blobs.
type archiveHandler func(r *http.Request, putBlob func(digest string, data []byte) error) (*archiveResponse, error)

// uploadArchive serves the archives of directories and of images, which share one limit of concurrent uploads.
func (s *Server) uploadArchive(w http.ResponseWriter, r *http.Request) {
	convert := importDirectory
	if r.URL.Path == imagesPath {
		convert = s.importImage
	}
	response, err := s.importArchive(r, convert)
	if err != nil {
		r.Header.Set("Content-Type", "application/json") // The request's type selects the format of the error.
		_ = connect.NewErrorWriter().Write(w, r, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(response)
}

func (s *Server) importArchive(r *http.Request, convert archiveHandler) (*archiveResponse, error) {
	project, err := s.AuthorizeProject(r.Context(), r.URL.Query().Get("project"), access.ScopeDeploy)
	if err != nil {
		return nil, err
	}
	projectID := s.Store.GetProjectID(project)
	var storeError error
	response, err := convert(r, func(digest string, data []byte) error {
		storeError = s.Reauthenticate(r.Context())
		if storeError == nil {
			storeError = s.putBlob(project, projectID, digest, data)
		}
		return storeError
	})
	if storeError != nil {
		return nil, storeError
	}
	if connect.CodeOf(err) == connect.CodeUnavailable { // The upload stalled; the archive may be valid.
		return nil, err
	}
	return response, rpcerror.CheckArguments(err)
}

func importDirectory(r *http.Request, putBlob func(digest string, data []byte) error) (*archiveResponse, error) {
	filter, includedPaths := &appconfig.Filter{}, r.URL.Query()["include"]
	shouldExclude := func(path string, isDirectory bool) bool {
		return !slices.Contains(includedPaths, path) && filter.ShouldExclude(path, isDirectory)
	}
	digest, err := artifact.ImportTar(r.Body, shouldExclude, putBlob)
	return &archiveResponse{ArtifactDigest: digest, ExcludedCredentials: filter.ExcludedCredentials}, err
}
