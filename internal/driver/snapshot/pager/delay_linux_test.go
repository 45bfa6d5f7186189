package pager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedReadEndsAtResumeOrWithAnotherInstance(t *testing.T) {
	source, content := writeImage(t, 1) // first, so that the pager is closed before the directory is removed
	p, kill := startPager(t, true), func() { t.Error("the instance was killed") }
	memory := openMemory(t, p, source, kill)
	for index, endDelay := range []func(resume func()){
		func(resume func()) { resume() },
		func(func()) { openMemory(t, p, source, kill) },
	} {
		resume, finished := memory.DelayReads(), make(chan struct{})
		go func() {
			defer close(finished)
			checkPages(t, memory, content, []int{[]int{firstColdPage, testPageCount - 1}[index]})
		}()
		select {
		case <-finished:
			require.Fail(t, "the read was not delayed")
		case <-time.After(50 * time.Millisecond):
		}
		endDelay(resume)
		<-finished
		resume()
	}
}
