package client

import "context"

// FetchBlob returns the uncompressed and verified content of one blob of an artifact.
func (c *Client) FetchBlob(ctx context.Context, project, digest string) ([]byte, error) {
	return c.newBlobFetcher(project)(ctx, digest)
}
