package imagesource

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
)

// podmanKeychain reads the logins of Podman, which authn.DefaultKeychain ignores if Docker has a configuration file.
type podmanKeychain struct{}

// Resolve implements authn.Keychain.
func (podmanKeychain) Resolve(target authn.Resource) (authn.Authenticator, error) {
	registry := target.RegistryStr()
	if registry == name.DefaultRegistry {
		registry = "docker.io"
	}
	for _, path := range listPodmanFiles() {
		var file struct{ Auths map[string]authn.AuthConfig }
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := cmp.Or(err, json.Unmarshal(content, &file)); err != nil {
			return nil, fmt.Errorf("read the logins in %s: %w", path, err)
		}
		if login := file.Auths[registry]; login.Username != "" || login.IdentityToken != "" {
			return authn.FromConfig(login), nil
		}
	}
	return authn.Anonymous, nil
}

func listPodmanFiles() (paths []string) {
	if path := os.Getenv("REGISTRY_AUTH_FILE"); path != "" {
		paths = append(paths, path)
	}
	home, _ := os.UserHomeDir() // Without one, the path below is relative.
	for _, directory := range []string{os.Getenv("XDG_RUNTIME_DIR"), cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config"))} {
		if filepath.IsAbs(directory) {
			paths = append(paths, filepath.Join(directory, "containers", "auth.json"))
		}
	}
	return paths
}
