package artifactfs

import (
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/driver/linux/userns"
)

// A lookup of a missing name takes one token, and a direct read one more for each bytesPerToken.
const (
	tokenRatePerMillicore = 5 // per second; a burst is one second's tokens
	minMillicores         = 250
	bytesPerToken         = 32 << 10
)

// Delays below minDelay accumulate in the limiter, because a sleep for each request costs more CPU time than the request.
const minDelay = 10 * time.Millisecond

// budget bounds the host's CPU time for requests that an app can repeat without limit.
// The instances of an artifact share one, as they share the kernel's cache of the replies.
type budget struct {
	limiter    *rate.Limiter
	millicores int // the sum of the instances' CPU limits
	bootCount  int
}

// budgetTable has a budget for each DirectoryTree and PrivateTree that an instance uses.
type budgetTable struct {
	mutex       sync.Mutex
	byDirectory map[string]budget // by Tree.Name
	// treeNames attributes the requests for files that several trees share. Its keys are userns.Range values.
	treeNames sync.Map
}

// AddInstance adds an instance's CPU limit to the budget of the tree named directory until removeInstance is called.
func (f *Filesystem) AddInstance(directory string, millicores int) (removeInstance func()) {
	return f.budgets.addShare(directory, max(millicores, minMillicores), 0)
}

// AddUsers charges the requests of the users in ids for any image's files to the tree named
// treeName, until removeUsers is called. So no project can use up another's budget through a base.
func (f *Filesystem) AddUsers(ids userns.Range, treeName string) (removeUsers func()) {
	f.budgets.treeNames.Store(ids, treeName)
	return func() { f.budgets.treeNames.Delete(ids) }
}

// AddBoot exempts lookups in directory from its budget until removeBoot is called. The missing names of a
// boot can grow with the square of the app's library count, and the boot timeout already bounds their cost.
// Both calls must occur between AddInstance and its removeInstance.
func (f *Filesystem) AddBoot(directory string) (removeBoot func()) {
	return f.budgets.addShare(directory, 0, 1)
}

func (t *budgetTable) addShare(directory string, millicores, bootCount int) (removeShare func()) {
	t.adjustBudget(directory, millicores, bootCount)
	return sync.OnceFunc(func() { t.adjustBudget(directory, -millicores, -bootCount) })
}

func (t *budgetTable) adjustBudget(directory string, millicoreChange, bootCountChange int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	adjusted := t.byDirectory[directory]
	adjusted.millicores += millicoreChange
	adjusted.bootCount += bootCountChange
	if adjusted.millicores == 0 {
		delete(t.byDirectory, directory)
		return
	}
	tokenRate := adjusted.millicores * tokenRatePerMillicore
	if adjusted.limiter == nil {
		adjusted.limiter = rate.NewLimiter(rate.Limit(tokenRate), tokenRate)
	} else {
		adjusted.limiter.SetLimit(rate.Limit(tokenRate))
		adjusted.limiter.SetBurst(tokenRate)
	}
	if t.byDirectory == nil {
		t.byDirectory = map[string]budget{}
	}
	t.byDirectory[directory] = adjusted
}

// findBudget returns the zero budget, which delays nothing, if no instance uses tree.
func (t *budgetTable) findBudget(tree Tree, threadID uint32) budget {
	directory := tree.Name
	var status unix.Stat_t
	// The request's own user ID is that of the overlay's mounter, and is omitted for an ID-mapped mount.
	if tree.Kind != DirectoryTree && unix.Stat("/proc/"+strconv.Itoa(int(threadID)), &status) == nil {
		if name, isKnown := t.treeNames.Load(userns.FindRange(status.Uid)); isKnown {
			directory = name.(string)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byDirectory[directory]
}

// waitForTokens may delay only a request for which a thread of the app waits, because
// readahead requests of all projects share one queue.
func (b budget) waitForTokens(count int) {
	if b.limiter == nil {
		return
	}
	if delay := b.limiter.ReserveN(time.Now(), count).Delay(); delay >= minDelay {
		time.Sleep(delay)
	}
}

func (b budget) throttleMissingName() {
	if b.bootCount == 0 {
		b.waitForTokens(1)
	}
}
