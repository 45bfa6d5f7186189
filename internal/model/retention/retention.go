// Package retention has the limits on which controllers and hosts must agree.
package retention

import "time"

// Logs is how long a host keeps a service's log after the last write.
const Logs = 7 * 24 * time.Hour

// RevisionCount is the number of a service's latest revisions that are kept even without traffic.
const RevisionCount = 10

// The periods for which a host keeps a service's metrics by the minute and by the hour.
const (
	MinuteMetrics = 24 * time.Hour
	Metrics       = 30 * 24 * time.Hour
)

// Totals is how long after its last activity on a host a revision has series in a project's scrape.
const Totals = 24 * time.Hour
