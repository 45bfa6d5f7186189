package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"filippo.io/age"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

// Key encrypts and decrypts archives in the format of age (https://age-encryption.org).
type Key struct {
	path     string
	identity *age.X25519Identity
}

// CreateKeyFile writes a new key to path. It fails with fs.ErrExist if the file exists.
func CreateKeyFile(path string) error {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, identity)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path)) // A later backup would take the partial file for an existing key.
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

// LoadKey reads a file that CreateKeyFile or age-keygen wrote.
func LoadKey(path string) (*Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The parser's error may quote the file, which holds a secret.
	if identities, _ := age.ParseIdentities(file); len(identities) == 1 {
		if identity, isX25519 := identities[0].(*age.X25519Identity); isX25519 {
			return &Key{path, identity}, nil
		}
	}
	return nil, fmt.Errorf("key file %s must contain one key of the form AGE-SECRET-KEY-1... and nothing but comments", path)
}

// Encrypt returns a writer whose Close completes the ciphertext in output.
func (k *Key) Encrypt(output io.Writer) (io.WriteCloser, error) {
	return age.Encrypt(output, k.identity.Recipient())
}

// Decrypt returns the archive in input.
func (k *Key) Decrypt(input io.Reader) (io.Reader, error) {
	archive, err := age.Decrypt(input, k.identity)
	if _, ok := errors.AsType[*age.NoIdentityMatchError](err); ok {
		return nil, fmt.Errorf("the backup was encrypted with a key other than the one in %s", k.path)
	}
	if err != nil {
		return nil, errors.New("the file is damaged or was not written by cirrus backup")
	}
	return archive, nil
}
