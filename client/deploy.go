package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/appconfig"
	"cirrus.example/cirrus/internal/model/artifact"
)

const (
	maxUploadAttempts     = 3
	maxReportedExclusions = 10
)

// ProgressFunc receives a line of text for each step of a deploy. It may be nil.
type ProgressFunc func(message string)

func (f ProgressFunc) report(format string, arguments ...any) {
	if f != nil {
		f(fmt.Sprintf(format, arguments...))
	}
}

// DeployDirectory uploads directory and deploys it as request describes.
// A nil error is the acknowledgement. It takes effect once.
func (c *Client) DeployDirectory(ctx context.Context, directory string, request *cirrusv1.DeployRequest, progress ProgressFunc) (*cirrusv1.DeployResponse, error) {
	source, err := scanDirectory(ctx, directory, progress)
	if err != nil {
		return nil, err
	}
	// All attempts send an equal request, because a paused controller may still hold an earlier one.
	request = proto.CloneOf(request)
	request.ArtifactDigest, request.IdempotencyKey = source.Digest, cmp.Or(request.IdempotencyKey, rand.Text())
	for attempt := 1; ; attempt++ {
		if err := c.uploadSource(ctx, request.GetProject(), source, progress); err != nil {
			return nil, err
		}
		result, err := c.DeployRevision(ctx, request, progress)
		// CodeAborted means that blobs were lost between the upload and the deploy.
		if connect.CodeOf(err) != connect.CodeAborted || attempt == maxUploadAttempts {
			return result, err
		}
	}
}

// UploadDirectory uploads the parts of directory that project does not have yet,
// except credentials and what .cirrusignore excludes, and returns the digest of the artifact.
func (c *Client) UploadDirectory(ctx context.Context, project, directory string, progress ProgressFunc) (string, error) {
	source, err := scanDirectory(ctx, directory, progress)
	if err != nil {
		return "", err
	}
	return source.Digest, c.uploadSource(ctx, project, source, progress)
}

func scanDirectory(ctx context.Context, directory string, progress ProgressFunc) (*artifact.Source, error) {
	filter, err := appconfig.LoadIgnoreFile(directory)
	if err != nil {
		return nil, err
	}
	source, err := artifact.Scan(ctx, directory, filter.ShouldExclude)
	if err != nil {
		return nil, err
	}
	for index, path := range filter.ExcludedCredentials {
		if index == maxReportedExclusions {
			progress.report("excluded %d more such paths", len(filter.ExcludedCredentials)-index)
			break
		}
		progress.report("excluded %q, which usually holds credentials; use --secret, or add the line %q to %s", path, "!/"+path, appconfig.IgnoreFileName)
	}
	progress.report("scanned %d entries, %s", len(source.Manifest.Entries), humanize.IBytes(uint64(source.Manifest.ComputeSize())))
	return source, nil
}

func (c *Client) uploadSource(ctx context.Context, project string, source *artifact.Source, progress ProgressFunc) error {
	throttle := rate.Sometimes{Interval: time.Second}
	return source.Upload(ctx, uploader{c, project}, func(uploadedBytes, totalBytes int64) {
		report := func() {
			progress.report("uploaded %s of %s that changed", humanize.IBytes(uint64(uploadedBytes)), humanize.IBytes(uint64(totalBytes)))
		}
		if uploadedBytes == totalBytes {
			report()
		} else {
			throttle.Do(report)
		}
	})
}

// DeployRevision sends request until a controller acknowledges or rejects it. It takes effect once.
func (c *Client) DeployRevision(ctx context.Context, request *cirrusv1.DeployRequest, progress ProgressFunc) (result *cirrusv1.DeployResponse, err error) {
	if request.GetIdempotencyKey() == "" {
		request = proto.CloneOf(request)
		request.IdempotencyKey = rand.Text()
	}
	err = c.Retry(ctx, func() error {
		events, err := c.DeployWithProgress(ctx, request)
		if err != nil {
			return err
		}
		defer events.Close()
		for events.Receive() {
			if result = events.Msg().GetResult(); result == nil {
				progress.report("%s", events.Msg().GetMessage())
			}
		}
		if result != nil {
			return nil
		}
		if events.Err() != nil {
			return events.Err()
		}
		return connect.NewError(connect.CodeUnavailable, errors.New("the controller ended the deploy without a result"))
	})
	return result, err
}

type uploader struct {
	client  *Client
	project string
}

func (u uploader) FindMissingBlobs(ctx context.Context, digests []string) (missing []string, err error) {
	err = u.client.Retry(ctx, func() error {
		response, err := u.client.FindMissingBlobs(ctx, &cirrusv1.FindMissingBlobsRequest{Project: u.project, Digests: digests})
		missing = response.GetDigests()
		return err
	})
	return missing, err
}

func (u uploader) UploadBlob(ctx context.Context, digest string, data []byte) error {
	return u.client.Retry(ctx, func() error {
		_, err := u.client.UploadBlob(ctx, &cirrusv1.UploadBlobRequest{Project: u.project, Digest: digest, Data: data})
		return err
	})
}
