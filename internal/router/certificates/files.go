package certificates

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// reloadInterval is how soon a renewed certificate file takes effect.
const reloadInterval = 10 * time.Second

type keyPairFile struct {
	certificatePath, keyPath string

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

func loadKeyPairFiles(certificatePaths, keyPaths []string) ([]*keyPairFile, error) {
	if len(certificatePaths) != len(keyPaths) {
		return nil, fmt.Errorf("--tls-certificate is given %d times and --tls-key %d times; each certificate needs its key", len(certificatePaths), len(keyPaths))
	}
	var files []*keyPairFile
	for index, path := range certificatePaths {
		file := &keyPairFile{certificatePath: path, keyPath: keyPaths[index]}
		if err := file.loadLocked(time.Now()); err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

func (f *keyPairFile) getCertificate(now time.Time) *tls.Certificate {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now.Sub(f.loadTime) >= reloadInterval {
		if err := f.loadLocked(now); err != nil {
			slog.Warn("keeping the previous certificate", "error", err)
		}
	}
	return f.certificate
}

func (f *keyPairFile) loadLocked(now time.Time) error {
	f.loadTime = now
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("--tls-certificate %s with --tls-key %s: %w", f.certificatePath, f.keyPath, err)
	}
	f.certificate = &certificate
	return nil
}

// ListFileExpiries returns, by path, a function for the current expiry of each certificate file.
func (s *Store) ListFileExpiries() map[string]func() time.Time {
	expiries := map[string]func() time.Time{}
	for _, file := range s.files {
		expiries[file.certificatePath] = func() time.Time { return file.getCertificate(time.Now()).Leaf.NotAfter }
	}
	return expiries
}
