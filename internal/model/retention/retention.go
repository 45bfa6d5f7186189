// Package retention has the periods on which controllers and hosts must agree.
package retention

import "time"

// Logs is how long a host keeps a service's log after the last write.
const Logs = 7 * 24 * time.Hour
