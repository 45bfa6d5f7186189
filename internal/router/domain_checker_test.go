package router

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/router/routing"
)

func TestWaitForReplacementReturnsTheNextEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checker := &domainChecker{table: &routing.Table{}}
		assignDomain := func(serviceKey string) {
			checker.table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: "shop.test", ServiceKey: serviceKey}}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), feedWaitTimeout)
		defer cancel()
		assignDomain("previous")
		time.AfterFunc(time.Second, func() { assignDomain("current") })
		current := checker.waitForReplacement(ctx, checker.table.GetDomain("shop.test"))
		require.Equal(t, "current", current.GetRoute().Service)
		require.Nil(t, checker.waitForReplacement(ctx, current))
	})
}

func TestDomainNeedsAMessageThatTheTableHasApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var appliedRevision atomic.Int64
		checker := &domainChecker{table: &routing.Table{}, getAppliedRevision: appliedRevision.Load}
		checker.table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: "shop.test", ServiceKey: "previous"}}})
		stored := checker.table.GetDomain("shop.test")
		_, err := checker.refreshDomain(t.Context(), stored)
		require.ErrorContains(t, err, "no controller or host has confirmed")

		checker.recordFeedMessage(&clusterv1.FeedUpdate{StoreRevision: 7})
		time.AfterFunc(time.Second, func() {
			checker.table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: "shop.test", Deleted: true}}})
			appliedRevision.Store(7)
		})
		current, err := checker.refreshDomain(t.Context(), stored)
		require.NoError(t, err)
		require.Nil(t, current)
	})
}
