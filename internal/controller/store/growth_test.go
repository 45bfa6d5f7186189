package store_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/model/naming"
)

func TestFullStoreAcceptsCurrentSecretsAndDefaultProject(t *testing.T) {
	s := storetest.Open(t)
	s.LimitGrowth(func() error { return errors.New("the disk is full") })
	txn := s.Begin()
	s.Specs.Put(txn, store.FormatSpecKey("web", 0), &controllerv1.RevisionSpec{})
	s.Projects.Put(txn, naming.DefaultProject, &controllerv1.ProjectRecord{})
	_, err := txn.Commit(t.Context())
	require.NoError(t, err)
}
