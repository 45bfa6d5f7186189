package suspension

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/host/core/suspension"
)

// pendingStart passes the actions of a start to the goroutine that has requested it.
type pendingStart struct {
	manager *Manager
	id      suspension.ID
	added   chan struct{} // has a capacity of one
	steps   []startStep   // guarded by Manager.mutex
}

// startStep is an action of a start. Unless that is DelayStart, it gives the start a turn with app.
type startStep struct {
	suspension.Action
	app  *app
	turn turn
}

// requestStart must be followed by pendingStart.close, unless it fails.
func (m *Manager) requestStart(spec suspension.Spec) (start *pendingStart, err error) {
	spec.Promise = m.config.FindPromise(spec.Service)
	start = &pendingStart{manager: m, added: make(chan struct{}, 1)}
	m.updateState(func(now time.Duration) {
		if start.id, err = m.state.RequestStart(spec, now); err == nil {
			m.starts[start.id] = start
		}
	})
	return start, err
}

func (s *pendingStart) addActionLocked(action suspension.Action) {
	step, m := startStep{Action: action}, s.manager
	if action.Kind == suspension.Boot {
		m.apps[action.Instance] = newApp(m, action.Instance)
	}
	if step.app = m.apps[action.Instance]; step.app != nil {
		step.turn = step.app.addTurnLocked()
	}
	s.steps = append(s.steps, step)
	select {
	case s.added <- struct{}{}:
	default:
	}
}

// waitForStep returns an error if ctx ends before the start has an instance.
func (s *pendingStart) waitForStep(ctx context.Context) (startStep, error) {
	m := s.manager
	for {
		m.mutex.Lock()
		if len(s.steps) > 0 {
			step := s.steps[0]
			s.steps = s.steps[1:]
			m.mutex.Unlock()
			return step, nil
		}
		m.mutex.Unlock()
		select {
		case <-s.added:
		case <-ctx.Done():
			var isCanceled bool
			m.updateState(func(now time.Duration) { isCanceled = m.state.CancelStart(s.id, now) })
			if isCanceled {
				return startStep{}, ctx.Err()
			}
		}
	}
}

func (s *pendingStart) close() {
	s.manager.mutex.Lock()
	defer s.manager.mutex.Unlock()
	delete(s.manager.starts, s.id)
}
