// Package keepalive remembers how an app has reacted to connections that the host kept open.
package keepalive

import (
	"math"
	"sync/atomic"
	"time"
)

// TemporaryLimitLifetime is how long a limit of LowerLimitTemporarily lasts.
const TemporaryLimitLifetime = time.Minute

// History is shared by a revision's instances on one host. The zero value has no restriction.
// It is safe for concurrent use; a lost update of a limit only delays its effect.
type History struct {
	isReuseDisabled atomic.Bool
	permanentLimit  atomic.Int32 // zero means none
	temporaryLimit  atomic.Pointer[expiringLimit]
}

type expiringLimit struct {
	count  int32
	expiry time.Duration
}

// DisableReuse records that a request has failed on a reused connection, and reports whether it is the first.
func (h *History) DisableReuse() (isFirst bool) { return !h.isReuseDisabled.Swap(true) }

// IsReuseDisabled reports whether DisableReuse has been called.
func (h *History) IsReuseDisabled() bool { return h.isReuseDisabled.Load() }

// GetLimit returns the number of an instance's open connections above which none may be idle.
func (h *History) GetLimit(now time.Duration) int32 {
	limit := int32(math.MaxInt32)
	if permanent := h.permanentLimit.Load(); permanent > 0 {
		limit = permanent
	}
	if temporary := h.temporaryLimit.Load(); temporary != nil && now < temporary.expiry {
		limit = min(limit, temporary.count)
	}
	return limit
}

// LowerLimitTemporarily records that openCount connections have delayed a request. Such a limit is cheap to learn again.
func (h *History) LowerLimitTemporarily(openCount int32, now time.Duration) {
	h.temporaryLimit.Store(&expiringLimit{min(computeLimit(openCount), h.GetLimit(now)), now + TemporaryLimitLifetime})
}

// LowerLimitPermanently records that openCount connections may have failed a request.
func (h *History) LowerLimitPermanently(openCount int32) (limit int32, isLowered bool) {
	limit, previous := computeLimit(openCount), h.permanentLimit.Load()
	if previous != 0 && previous <= limit {
		return previous, false
	}
	h.permanentLimit.Store(limit)
	return limit, true
}

// computeLimit leaves slack for closes that the app has not seen yet.
func computeLimit(openCount int32) int32 { return max(1, openCount/2) }
