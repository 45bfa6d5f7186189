package pager

// Loaded is closed when the load of the working set has ended, also with an error.
func (m *Memory) Loaded() <-chan struct{} { return m.session.loaded }
