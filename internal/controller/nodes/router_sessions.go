package nodes

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
)

const (
	sessionQueryTimeout  = 2 * time.Second
	sessionQueryInterval = time.Second
)

// declareRouterGone lets the pending removal of a silent router end if every host that may have
// a stream answers that it has no session of that router. Otherwise the error names one host.
func (s *Service) declareRouterGone(ctx context.Context, routerName string) error {
	queryContext, cancel := context.WithTimeout(ctx, sessionQueryTimeout)
	defer cancel()
	queries, queryContext := errgroup.WithContext(queryContext)
	for _, host := range s.store.Nodes.List() {
		isGone := host.State == clusterv1.NodeState_NODE_STATE_DEAD || host.State == clusterv1.NodeState_NODE_STATE_REMOVED
		if host.Role != clusterv1.NodeRole_NODE_ROLE_HOST || isGone {
			continue
		}
		queries.Go(func() error {
			count, err := s.config.CountRouterSessions(queryContext, host.Name, routerName)
			if err == nil && count > 0 {
				err = fmt.Errorf("host %s has a session with it", host.Name)
			}
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	return s.updateNode(ctx, routerName, func(_ *store.Transaction, record *membership.Record) error {
		if record.State == membership.Suspect && record.RemovalRequested {
			record.RequestRemoval(true)
		}
		return nil
	})
}
