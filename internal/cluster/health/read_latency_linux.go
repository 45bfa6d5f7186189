package health

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// readProbeSize is a tenth of a typical wake's reads, so that the probe also detects low throughput.
	readProbeSize = 512 << 10
	// slowReadTimeout is counted in slowReadTickCount ticks, for the same reason as timeoutTickCount.
	slowReadTimeout   = 160 * time.Millisecond
	slowReadTickCount = 8
	// minReadInterval bounds the rate of probes, and slowResultLifetime the age of a slow result that is believed.
	minReadInterval    = 100 * time.Millisecond
	slowResultLifetime = 5 * time.Second
)

// ReadProber tells, on demand, whether reads from a disk are slow. It is safe for concurrent use.
type ReadProber struct {
	path string

	mutex   sync.Mutex
	isSlow  bool
	endTime time.Time // of the last read
	// decided is non-nil during a read, and is closed when that has ended or timed out.
	decided chan struct{}
}

// NewReadProber writes its file in dataDir. If that fails, as on a full disk, no read is slow.
func NewReadProber(dataDir string) *ReadProber {
	prober := &ReadProber{path: filepath.Join(dataDir, "read-probe")}
	if info, err := os.Stat(prober.path); err == nil && info.Size() == readProbeSize {
		return prober
	}
	content := make([]byte, readProbeSize)
	_, _ = rand.Read(content) // Storage may compress zeros.
	file, err := os.OpenFile(prober.path, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err == nil {
		defer file.Close()
		_, err = file.Write(content)
	}
	if err != nil {
		slog.Warn("cannot create the file that detects slow reads", "error", err)
	}
	return prober
}

// WasSlow returns a recent result without waiting. If that is true, it starts a probe to renew it.
func (p *ReadProber) WasSlow() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isSlow = p.isSlow && (p.decided != nil || time.Since(p.endTime) < slowResultLifetime)
	if p.isSlow {
		p.startReadLocked()
	}
	return p.isSlow
}

// ProbeIsSlow waits at most slowReadTimeout. Concurrent callers share one read, so a frozen disk blocks one thread.
func (p *ReadProber) ProbeIsSlow(ctx context.Context) bool {
	p.mutex.Lock()
	p.startReadLocked()
	decided := p.decided
	p.mutex.Unlock()
	if decided != nil {
		select {
		case <-decided:
		case <-ctx.Done():
			return false
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isSlow
}

func (p *ReadProber) startReadLocked() {
	if p.decided == nil && time.Since(p.endTime) >= minReadInterval {
		p.decided = make(chan struct{})
		go p.runProbe(p.decided)
	}
}

func (p *ReadProber) runProbe(decided chan struct{}) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		p.readFile()
	}()
	isSlow := true
	for tickCount := 0; isSlow && tickCount < slowReadTickCount; tickCount++ {
		select {
		case <-done:
			isSlow = false
		case <-time.After(slowReadTimeout / slowReadTickCount):
		}
	}
	p.mutex.Lock()
	p.isSlow = isSlow
	p.mutex.Unlock()
	close(decided)
	<-done
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.decided, p.endTime = nil, time.Now()
}

// readFile ignores errors, which are not slow. The probe of NewDiskProbe reports a failed disk.
func (p *ReadProber) readFile() {
	file, err := os.OpenFile(p.path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return
	}
	defer file.Close()
	_, _ = file.ReadAt(make([]byte, readProbeSize), 0) // Go aligns an allocation of this size to a page.
}
