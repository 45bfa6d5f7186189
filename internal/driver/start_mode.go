package driver

import "time"

// StartMode is the way in which the instances of a snapshot start.
type StartMode string

const (
	// StartAuto selects StartClone if a clone behaves like a booted instance, and StartBoot otherwise.
	StartAuto StartMode = "auto"
	// StartClone restores every instance from the processes that the build saved.
	StartClone StartMode = "clone"
	// StartBoot runs the app's command for every instance. The snapshot holds no process.
	StartBoot StartMode = "boot"
)

// StartDecision is the mode that a build chose, which is never StartAuto.
type StartDecision struct {
	Mode StartMode `json:"mode"`
	// Reason can quote text that the app chose, including secrets.
	Reason string `json:"reason"`
	// FailsAfterSleep means that the app misbehaved in a trial of a long sleep.
	FailsAfterSleep bool `json:"-"`
	// NeedsHookAtEachWake means that the app boots although it has no connection, and has an after-restore path.
	// Its clones would get that request at each wake, and a resumed instance would not.
	NeedsHookAtEachWake bool `json:"-"`
	// BootTimeout bounds the boot of an instance. It is zero in the mode StartClone.
	BootTimeout time.Duration `json:"-"`
}
