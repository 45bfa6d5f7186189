package forwarder

// CloseRefusedSessions closes the sessions for which Config.CheckRouter now fails, and releases their leases.
func (s *Server) CloseRefusedSessions() {
	for _, target := range s.workers {
		target.loop.Post(func() { s.closeRefusedSessions(target) })
	}
}

func (s *Server) closeRefusedSessions(target *worker) {
	if s.config.CheckRouter == nil {
		return
	}
	for router := range target.sessions {
		if err := s.config.CheckRouter(router.owner.certified); err != nil {
			s.config.Logger.Warn("closing a session", "cause", err)
			router.session.Close()
		}
	}
}
