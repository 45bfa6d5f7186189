package deploy

import (
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	hostv1 "cirrus.example/cirrus/api/host/v1"
)

func TestCopiesComeFromHostsThatHaveTheSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder, targets := &hostv1.Peer{Name: "builder"}, make([]*hostv1.Peer, 100)
		for index := range targets {
			targets[index] = &hostv1.Peer{Name: strconv.Itoa(index)}
		}
		var mutex sync.Mutex
		uploadCounts, start := map[*hostv1.Peer]int{builder: 0}, time.Now()
		distributeCopies(builder, targets, func(source, target *hostv1.Peer) error {
			time.Sleep(time.Second)
			mutex.Lock()
			defer mutex.Unlock()
			_, hasSnapshot := uploadCounts[source]
			assert.True(t, hasSnapshot, "source %s", source.Name)
			uploadCounts[source]++
			if target == targets[3] {
				return errors.New("the disk is full")
			}
			uploadCounts[target] = 0
			return nil
		})
		assert.Len(t, uploadCounts, len(targets))
		assert.Equal(t, 5*time.Second, time.Since(start))
		assert.LessOrEqual(t, uploadCounts[builder], 5*copiesPerSource)
	})
}
