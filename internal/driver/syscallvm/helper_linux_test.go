package syscallvm

import (
	"flag"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

var helperStartCount = flag.Int("helper-starts", 400, "number of stubs that TestEveryHelperStarts starts")

// A CPU that executes stale bytes of the payload does so in a small fraction of the starts.
func TestEveryHelperStarts(t *testing.T) {
	const workerCount = 8
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for range *helperStartCount / workerCount {
				if helper, err := StartHelper("cirrus-test", nil); assert.NoError(t, err) {
					helper.Kill()
				}
			}
		})
	}
	workers.Wait()
}
