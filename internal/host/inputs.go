package host

import (
	"log/slog"
	"time"

	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/membership/agent"
)

// applyStatus passes a renewed lease to the driver and the core.
func (h *host) applyStatus(status agent.Status) {
	// Nothing may be admitted under a lease whose survival deadline the kernel does not enforce.
	if err := h.driver.SetSurvivalDeadline(status.SurvivalDeadline); err != nil {
		slog.Error("cannot arm the survival timer; admitting nothing", "error", err)
		status.AdmissionDeadline = 0
	}
	isNewIncarnation := status.Incarnation != h.incarnation
	h.incarnation = status.Incarnation
	h.suspensions.SetAdmissionDeadline(status.AdmissionDeadline, isNewIncarnation)
	if isNewIncarnation {
		h.forwarder.SetIncarnation(uint64(status.Incarnation))
	}
	h.shell.CallCore(func(core *core.Core, now time.Duration) {
		if isNewIncarnation {
			core.SetIncarnation(status.Incarnation, now)
		}
		core.SetAdmissionDeadline(status.AdmissionDeadline)
	})
}

func (h *host) applyUpdate(update *clusterclient.Update) {
	// The controllers no longer ask a removed router for its requests when they free this host's slots.
	if len(update.Removals) > 0 {
		h.forwarder.CloseRefusedSessions()
	}
	h.shell.ApplyUpdate(update)
}

func (h *host) receiveMessages(sender string, messages []escrow.Message) {
	for _, message := range messages {
		h.suspensions.Receive(sender, message)
	}
	// A contended mutex serves its waiters in turn. Without this one, an event
	// loop would wait behind every peer for each lease that it takes or releases.
	h.receiveMutex.Lock()
	defer h.receiveMutex.Unlock()
	h.shell.CallCore(func(core *core.Core, now time.Duration) {
		for _, message := range messages {
			core.Receive(sender, message, now)
		}
	})
}
