package forwarder

import (
	"context"
	"net"
)

// CountSessions returns the number of open sessions of the named router.
func (s *Server) CountSessions(ctx context.Context, routerName string) (total int, err error) {
	counts := make(chan int, 1)
	for _, target := range s.workers {
		isPosted := target.loop.Post(func() {
			count := 0
			for router := range target.sessions {
				if router.owner.Router.Name == routerName {
					count++
				}
			}
			counts <- count
		})
		if !isPosted {
			return 0, net.ErrClosed
		}
		select {
		case count := <-counts:
			total += count
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return total, nil
}
