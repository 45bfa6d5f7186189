package deploy

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/controller/usage"
	"cirrus.example/cirrus/internal/model/naming"
)

func TestServiceQuotaBoundsDeletedServices(t *testing.T) {
	s := storetest.Open(t)
	ledger := usage.NewLedger(s)
	d := New(Config{Store: s, Catalog: catalog.New(s), Usage: ledger, Metrics: prometheus.NewRegistry()})
	storetest.WriteBatches(t, s, maxDeletedServiceCount+1, func(_ *store.Store, txn *store.Transaction, index int) {
		ledger.RetainService(txn, naming.FormatIdentity(naming.JoinKey("team", fmt.Sprint("web-", index)), 1))
	})
	reserveWithQuota := func(limit int32) error {
		storetest.Put(t, s, s.Projects, "team", &controllerv1.ProjectRecord{Name: "team", Quota: &cirrusv1.Quota{MaxServices: &limit}})
		return d.reserveService(&attempt{txn: s.Begin()}, "team")
	}
	require.ErrorContains(t, reserveWithQuota(1), "has created 100001 services")
	require.NoError(t, reserveWithQuota(2))
}
