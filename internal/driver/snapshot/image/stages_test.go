package image

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstWorkerResumesBeforeTheOthersAndTheirParentLast(t *testing.T) {
	listener := []Descriptor{{Number: 3, File: 1}}
	state := &State{Listener: 1, Processes: []Process{
		{PID: RootPID, ParentPID: InitPID, Descriptors: listener},
		{PID: 3, ParentPID: RootPID}, // a helper that accepts no connection
		{PID: 4, ParentPID: RootPID, Descriptors: listener},
		{PID: 5, ParentPID: RootPID, Descriptors: listener},
		{PID: 6, ParentPID: RootPID, Descriptors: listener, HasTimerThread: true}, // the first request waits for it
	}}
	stages := state.AssignResumeStages()
	require.Equal(t, []int{2, 0, 0, 1, 0}, []int{stages[RootPID], stages[3], stages[4], stages[5], stages[6]})
}
