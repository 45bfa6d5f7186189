package driver

import "time"

// StartMode is the way in which the instances of a snapshot start.
type StartMode string

const (
	// StartAuto is StartBoot, and the build also tests whether the app can be suspended.
	StartAuto StartMode = "auto"
	// StartClone restores every instance from the processes that the build saved.
	StartClone StartMode = "clone"
	// StartBoot runs the app's command for every instance. The snapshot holds no process.
	StartBoot StartMode = "boot"
)

// StartDecision describes how the instances of a snapshot start.
type StartDecision struct {
	// Mode is never StartAuto.
	Mode StartMode `json:"mode"`
	// Reason can quote text that the app chose, including secrets.
	Reason string `json:"reason"`
	// FailsAfterSleep means that the app misbehaved in a trial of a long sleep.
	FailsAfterSleep bool `json:"-"`
	// BootTimeout bounds the boot of an instance. It is zero in the mode StartClone.
	BootTimeout time.Duration `json:"-"`
}
