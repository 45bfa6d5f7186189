package imagesource

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
)

type registryRepository struct {
	puller *remote.Puller
	name   name.Repository
}

// openRemote resolves a tag once. All further requests name digests.
func openRemote(ctx context.Context, text string) (*Image, error) {
	reference, err := parseReference(text)
	if err != nil {
		return nil, errors.New("it is neither of the form [REGISTRY/]NAME[:TAG][@DIGEST] nor a path that starts with . or /")
	}
	puller, err := remote.NewPuller(remote.WithAuthFromKeychain(authn.NewMultiKeychain(authn.DefaultKeychain, podmanKeychain{})),
		remote.WithTransport(stallGuard{remote.DefaultTransport}))
	if err != nil {
		return nil, err
	}
	descriptor, err := puller.Get(ctx, reference)
	if refusal, ok := errors.AsType[*transport.Error](err); ok && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden) {
		return nil, fmt.Errorf("the registry denied access; check the name, or run docker login %s: %w", reference.Context().RegistryStr(), err)
	}
	if err != nil {
		return nil, err
	}
	top, err := parseManifest(descriptor.Manifest)
	if err != nil {
		return nil, err
	}
	image, _, err := resolveManifest(ctx, registryRepository{puller, reference.Context()}, top)
	if err != nil {
		return nil, err
	}
	image.Reference = text
	if _, hasDigest := reference.(name.Digest); !hasDigest {
		image.Reference += "@" + descriptor.Digest.String()
	}
	return image, nil
}

// parseReference allows plain HTTP for every loopback address, as Docker does. The library knows only 127.0.0.1.
func parseReference(text string) (name.Reference, error) {
	reference, err := name.ParseReference(text)
	if err != nil {
		return nil, err
	}
	if address, err := netip.ParseAddrPort(reference.Context().RegistryStr()); err == nil && address.Addr().IsLoopback() {
		return name.ParseReference(text, name.Insecure)
	}
	return reference, nil
}

func (r registryRepository) openManifest(ctx context.Context, digest v1.Hash) (io.ReadCloser, error) {
	descriptor, err := r.puller.Get(ctx, r.name.Digest(digest.String()))
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(descriptor.Manifest)), nil
}

func (r registryRepository) openBlob(ctx context.Context, digest v1.Hash) (io.ReadCloser, error) {
	layer, err := r.puller.Layer(ctx, r.name.Digest(digest.String()))
	if err != nil {
		return nil, err
	}
	return layer.Compressed()
}
