package controllers_test

import (
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/controller/bucket"
)

func TestSweepFreesTheVersionsOfAVersionedBucket(t *testing.T) {
	server := startSeaweedFS(t)
	require.NoError(t, server.EnableVersioning(t.Context(), bucketName))
	t.Setenv("AWS_ACCESS_KEY_ID", bucketAccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", bucketSecretKey)
	opened, err := bucket.Open(bucket.Options{URL: server.EndpointURL().JoinPath(bucketName).String(), Credentials: bucket.CredentialsKeys}, "site")
	require.NoError(t, err)
	for _, storageID := range []string{"dead", "live"} {
		require.NoError(t, opened.NewProbe("controller").Run(t.Context()))
		require.NoError(t, opened.Put(t.Context(), "project", "digest-"+storageID, storageID, func() ([]byte, error) { return []byte("blob"), nil }))
	}
	require.NoError(t, opened.Sweep(t.Context(), func() (map[string]bool, error) { return map[string]bool{"live": true}, nil }))
	var keys []string
	for object := range server.ListObjectsIter(t.Context(), bucketName, minio.ListObjectsOptions{Prefix: "site/", Recursive: true, WithVersions: true}) {
		require.NoError(t, object.Err)
		if object.Size > 0 || object.VersionID != "null" { // SeaweedFS also lists empty directories.
			keys = append(keys, object.Key)
		}
	}
	require.Equal(t, []string{"site/blobs-v1/project/digest-live/live"}, keys)
}
