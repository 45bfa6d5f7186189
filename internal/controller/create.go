package controller

import (
	"context"
	"errors"
	"io"

	"cirrus.example/cirrus/internal/controller/backup"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/naming"
	"cirrus.example/cirrus/internal/pki"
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

// createFirstController writes the node's key pair last, so an interrupted run leaves a directory that cannot start.
func createFirstController(ctx context.Context, dataDir, name string, fill func(*store.Store) error) error {
	if err := naming.ValidateName("--name", name); err != nil {
		return err
	}
	return credentials.CreateDataDirectory(dataDir, func() error {
		if err := fillNewStore(ctx, dataDir, name, fill); err != nil {
			return err
		}
		authority, err := pki.LoadAuthority(dataDir)
		if err == nil {
			_, err = authority.Provision(dataDir, pki.Peer{Role: pki.RoleController, Name: name})
		}
		return err
	})
}

func fillNewStore(ctx context.Context, dataDir, name string, fill func(*store.Store) error) error {
	server, err := quorum.StartStandalone(ctx, dataDir, name)
	if err != nil {
		return err
	}
	defer server.Close()
	s, err := store.Open(ctx, server.Client, server.IsLeader)
	if err != nil {
		return err
	}
	defer s.Close()
	return fill(s)
}
