package sim

import "time"

// appModel describes the instances of a service. The zero value uses no CPU.
type appModel struct {
	isSingleThreaded bool
	restoreCPUTime   time.Duration
}
