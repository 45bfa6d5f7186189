package dispatch

// refreshDomainRoute resolves the request's custom domain again, so that a request
// that the previous service's gate has rejected goes to the domain's current service.
// It reports whether the domain still exists. The request must have no open stream.
func (a *admission) refreshDomainRoute() (isFound bool) {
	e := a.exchange
	service := e.dispatcher.Resolve(a.domain).Service
	if service != "" && service != e.service {
		a.endRetrying()
		a.releaseBuffer()
		a.triedHosts, a.hints, a.wasThrottled = a.triedHosts[:0], nil, false
		e.service, e.revision = service, 0
	}
	return service != ""
}
