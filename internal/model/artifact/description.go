package artifact

import "fmt"

// imageManifestVersion is the version of a Layer and of an Image, which differ in their kind.
const imageManifestVersion = 2

const (
	kindLayer = "layer"
	kindImage = "image"
)

// header begins every manifest. A directory's has no kind.
type header struct {
	Version int    `json:"version"`
	Kind    string `json:"kind"`
}

// Description is a parsed artifact. Layer and Image are nil for a directory.
type Description struct {
	// Manifest lists the blobs of the artifact, and the files that Extract writes. For a layer those are its
	// distinct blobs, and for an image its own manifest, each named by its digest. So the paths, owners
	// and modes of an image never reach a host's disk, and all kinds share Extract, Verify and Repair.
	Manifest *Manifest
	Layer    *Layer
	Image    *Image
}

// Parse decodes and validates an untrusted manifest of any kind.
func Parse(content []byte) (description Description, err error) {
	var found header
	if err := unmarshalManifest(content, &found); err != nil {
		return Description{}, err
	}
	switch {
	case found.Version == manifestVersion:
		description.Manifest, err = parseDirectoryManifest(content)
	case found == header{imageManifestVersion, kindLayer}:
		if description.Layer, err = parseLayer(content); err == nil {
			description.Manifest, err = describeBlobFiles(description.Layer.Blobs)
		}
	case found == header{imageManifestVersion, kindImage}:
		if description.Image, err = parseImage(content); err == nil {
			description.Manifest, err = describeBlobFiles([]Blob{{Digest: ComputeDigest(content), Size: int64(len(content))}})
		}
	default:
		err = fmt.Errorf("artifact manifest: version %d of kind %.20q is not supported, expected version %d, or version %d of kind %q or %q",
			found.Version, found.Kind, manifestVersion, imageManifestVersion, kindLayer, kindImage)
	}
	if err != nil {
		return Description{}, err
	}
	return description, nil
}

func describeBlobFiles(blobs []Blob) (*Manifest, error) {
	manifest, sizes := &Manifest{Version: imageManifestVersion}, map[string]int64{}
	for _, blob := range blobs {
		switch size := sizes[blob.Digest]; size {
		case 0:
			sizes[blob.Digest] = blob.Size
			manifest.Entries = append(manifest.Entries, Entry{Path: blob.Digest, Type: TypeFile, Size: blob.Size})
			manifest.Blobs = append(manifest.Blobs, blob)
		case blob.Size:
		default:
			return nil, fmt.Errorf("artifact manifest: blob %s has the sizes %d and %d", blob.Digest, size, blob.Size)
		}
	}
	return manifest, nil
}
