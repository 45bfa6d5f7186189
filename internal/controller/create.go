package controller

import (
	"context"
	"errors"
	"fmt"
	"io"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/backup"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

// CreateCluster creates the data directory of the first controller of a new cluster.
func CreateCluster(ctx context.Context, dataDir, name, domain string, shardCount uint32) error {
	return createFirstController(ctx, dataDir, name, func(s *store.Store) error {
		return errors.Join(credentials.Generate(dataDir), s.CreateCluster(ctx, domain, shardCount))
	})
}

// RestoreCluster creates the data directory of the first controller from a backup.
func RestoreCluster(ctx context.Context, dataDir, name string, archive io.Reader) error {
	return createFirstController(ctx, dataDir, name, func(s *store.Store) error { return backup.Restore(ctx, archive, s, dataDir) })
}

// RecoverCluster makes a stopped controller the only member of its store, after a
// majority of the controllers is lost for good.
func RecoverCluster(ctx context.Context, dataDir string) (err error) {
	config := node.Config{DataDir: dataDir}
	unlock, err := config.Open(pki.RoleController)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	if !quorum.HasStore(dataDir) {
		return fmt.Errorf("--data-dir %s has no store; use another controller's directory, or cirrus restore", dataDir)
	}
	err = quorum.RunRecovery(ctx, dataDir, func() error {
		return updateStandaloneStore(ctx, dataDir, config.Name, func(s *store.Store) error {
			if err := s.StoreFormerNodes(ctx); err != nil {
				return err
			}
			return s.ReplaceClusterID(ctx)
		})
	})
	if err != nil {
		return fmt.Errorf("the recovery of %s is incomplete: %w", dataDir, err)
	}
	return nil
}

// createFirstController writes the node's key pair last, so an interrupted run leaves a directory that cannot start.
func createFirstController(ctx context.Context, dataDir, name string, fill func(*store.Store) error) error {
	if err := naming.ValidateName("--name", name); err != nil {
		return err
	}
	return credentials.CreateDataDirectory(dataDir, func() error {
		var joinTime int64
		err := updateStandaloneStore(ctx, dataDir, name, func(s *store.Store) error {
			err := fill(s)
			joinTime = s.ComputeJoinTime(name) // A backup may have a removal of name that is ahead of this clock.
			return err
		})
		if err != nil {
			return err
		}
		authority, err := pki.LoadAuthority(dataDir)
		if err == nil {
			_, err = authority.Provision(dataDir, pki.Peer{Role: pki.RoleController, Name: name, JoinTime: joinTime})
		}
		return err
	})
}

func updateStandaloneStore(ctx context.Context, dataDir, name string, fill func(*store.Store) error) error {
	server, err := quorum.StartStandalone(ctx, dataDir, name)
	if err != nil {
		return err
	}
	return useStore(ctx, server, fill)
}
