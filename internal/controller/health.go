package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/health"
	"cirrus.example/cirrus/internal/controller/quorum"
)

const readinessTimeout = 2 * time.Second

// healthChecks is a list of checks that grows while the controller starts. No check may block.
type healthChecks struct {
	mutex  sync.Mutex
	checks []func() error
}

func (h *healthChecks) addCheck(check func() error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checks = append(h.checks, check)
}

func (h *healthChecks) listChecks() []func() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.checks)
}

// checkHealth returns the first local reason why this controller is unusable.
func (c *controller) checkHealth() error {
	for _, check := range c.health.listChecks() {
		if err := check(); err != nil {
			return err
		}
	}
	if c.readyStore.Load() == nil {
		return errStarting
	}
	return nil
}

// checkReady also requires contact with a majority.
func (c *controller) checkReady() error {
	if err := c.checkHealth(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	_, err := c.readyStore.Load().Sync(ctx)
	return err
}

// quorumService adds the controller's health to the member's status, from which `cirrus nodes` takes it.
type quorumService struct {
	*quorum.Member
	checkHealth func() error
}

func (s quorumService) GetStatus(ctx context.Context, request *connect.Request[controllerv1.GetStatusRequest]) (*connect.Response[controllerv1.Status], error) {
	response, err := s.Member.GetStatus(ctx, request)
	if problem := s.checkHealth(); err == nil && problem != nil {
		response.Msg.Problem = health.FormatProblem(problem)
	}
	return response, err
}
