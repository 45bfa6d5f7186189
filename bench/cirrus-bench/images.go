package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/realmix"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// imagePreparations holds, for each value of --images, the function that puts an image file in that state.
var imagePreparations = map[string]func(path string) error{
	"cached":      func(string) error { return nil },
	"evicted":     evictFile,
	"all-evicted": evictWithArtifacts,
	"absent":      os.Remove,
}

// findNewestImage returns the path of the latest deploy's image on the host that ran an instance.
func findNewestImage(clusterDirectory, instanceName string) (newestPath string, err error) {
	cluster, err := clusterfile.Read(clusterDirectory)
	if err != nil {
		return "", err
	}
	var newestTime time.Time
	for _, host := range cluster.ListNodes(pki.RoleHost) {
		paths, _ := filepath.Glob(filepath.Join(host.DataDir, "snapshots", "[^.]*", "[0-9a-f]*")) // fails only for a malformed pattern
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && strings.HasPrefix(instanceName, host.Name+"-") && info.ModTime().After(newestTime) {
				newestPath, newestTime = path, info.ModTime()
			}
		}
	}
	if newestPath == "" {
		return "", fmt.Errorf("the host of instance %q has no image", instanceName)
	}
	return newestPath, nil
}

// evictWithArtifacts evicts an image and every deployed file of its host.
func evictWithArtifacts(imagePath string) error {
	artifacts := filepath.Join(imagePath, "../../../artifacts")
	return errors.Join(evictFile(imagePath), filepath.WalkDir(artifacts, func(path string, entry os.DirEntry, err error) error {
		if err == nil && filepath.Dir(path) == artifacts {
			err = realmix.EvictVerifiedCopy(path)
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return evictFile(path)
	}))
}

// evictFile returns once no page of the file is cached. The kernel skips the
// pages that an exiting instance still maps.
func evictFile(path string) error {
	const timeout = 5 * time.Second
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Cachestat_t
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		err := errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED),
			unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &status, 0))
		if err != nil || status.Cache == 0 {
			return err
		}
	}
	return fmt.Errorf("%s still has %d cached pages after %s", path, status.Cache, timeout)
}
