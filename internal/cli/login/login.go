// Package login finds the cluster that client commands talk to, and stores the saved login.
package login

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

const formatVersion = 1

type savedLogin struct {
	Version int `json:"version"`
	client.Config
}

// Connect returns a client for the cluster named by the environment, else by the saved
// login, else the default local cluster. A stored token is never sent to
// the URL in the environment.
func Connect() (*client.Client, error) {
	config, err := resolveConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

func resolveConfig() (client.Config, error) {
	urls, token := os.Getenv("CIRRUS_API_URL"), os.Getenv("CIRRUS_TOKEN")
	if urls != "" {
		if token == "" {
			return client.Config{}, errors.New("CIRRUS_API_URL is set, but CIRRUS_TOKEN is not")
		}
		return BuildConfig(urls, token, os.Getenv("CIRRUS_CA_FILE"))
	}
	config, err := loadSavedLogin()
	if errors.Is(err, fs.ErrNotExist) {
		config, err = loadLocalCluster()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return config, errors.New("no cluster is configured: set CIRRUS_API_URL and CIRRUS_TOKEN, run cirrus login, or start cirrus dev")
	}
	if token != "" {
		config.Token = token
	}
	return config, err
}

// BuildConfig takes comma-separated urls and an optional certificate authority file.
func BuildConfig(urls, token, authorityFile string) (client.Config, error) {
	config := client.Config{URLs: strings.Split(urls, ","), Token: token}
	if authorityFile == "" {
		return config, nil
	}
	authority, err := os.ReadFile(authorityFile)
	config.AuthorityPEM = string(authority)
	return config, err
}

func loadLocalCluster() (client.Config, error) {
	directory, err := clusterfile.GetDefaultDirectory()
	if err != nil {
		return client.Config{}, err
	}
	cluster, err := clusterfile.Read(directory)
	if err != nil {
		return client.Config{}, err
	}
	return client.Config{URLs: cluster.ListAPIURLs(), Token: cluster.Token}, nil
}

func getPath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "cirrus", "login.json"), err
}

func loadSavedLogin() (client.Config, error) {
	path, err := getPath()
	if err != nil {
		return client.Config{}, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return client.Config{}, err
	}
	var saved savedLogin
	if err := json.Unmarshal(data, &saved); err != nil {
		return client.Config{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if saved.Version != formatVersion {
		return client.Config{}, fmt.Errorf("%s has format version %d; this build reads version %d", path, saved.Version, formatVersion)
	}
	config := saved.Config
	config.OnDiscovery = func(urls []string) {
		updated := saved.Config
		updated.DiscoveredURLs = urls
		_ = Save(updated) // A read-only login still works with the URLs that it has.
	}
	return config, nil
}

// Save makes config the saved login.
func Save(config client.Config) error {
	path, err := getPath()
	if err != nil {
		return err
	}
	data, err := json.MarshalIndent(savedLogin{formatVersion, config}, "", "  ")
	if err != nil {
		return err
	}
	if err := atomicfile.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, data, 0o600)
}

// Delete removes the saved login, if there is one.
func Delete() error {
	path, err := getPath()
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}
