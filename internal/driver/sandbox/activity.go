//go:build linux

package sandbox

import "cirrus.example/cirrus/internal/driver/sandbox/egress"

// ReadEgressActivity describes the sandbox's outbound traffic. It is zero after Wait.
func (s *Sandbox) ReadEgressActivity() egress.Activity {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.hasExited || s.slot.endpoint == nil {
		return egress.Activity{}
	}
	return s.slot.endpoint.ReadActivity()
}

// IsolateEgress calls egress.Endpoint.Isolate.
func (s *Sandbox) IsolateEgress() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.hasExited && s.slot.endpoint != nil {
		s.slot.endpoint.Isolate()
	}
}

// BlockUploads keeps all further data of the app inside the sandbox. Unlike
// DisableEgress, it causes no error in the app. The slot is not reused.
func (s *Sandbox) BlockUploads() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.hasExited && s.slot.endpoint != nil {
		s.slot.endpoint.BlockUploads()
		s.slot.isEgressDisabled = true
	}
}
