//go:build linux

package process

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/lab"
)

func readLabCPU(pid int) float64 {
	var used unix.Timespec
	_ = unix.ClockGettime(^int32(pid)<<3|2, &used)
	return float64(used.Nano()) / 1e6
}

func readLabClock() float64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return float64(now.Nano()) / 1e6
}

func readLabTree(pid int) (cpu, minor, major float64) {
	children, _ := procfs.ListChildren(pid)
	for _, child := range children {
		cpu += readLabCPU(child)
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", child))
		if stat, err := procfs.ParseStat(string(text)); err == nil {
			minor, major = minor+float64(stat.Numbers[10]), major+float64(stat.Numbers[12])
		}
		a, b, c := readLabTree(child)
		cpu, minor, major = cpu+a, minor+b, major+c
	}
	return
}

func sendLabRequest(t *testing.T, i *instance, s realapps.Service, route string, seed int) (firstByte float64) {
	socket, err := i.Connect()
	require.NoError(t, err)
	c := os.NewFile(uintptr(socket), "app")
	defer c.Close()
	c.SetDeadline(time.Now().Add(20 * time.Second))
	fmt.Fprintf(c, "GET %s?seed=%d HTTP/1.1\r\nHost: localhost\r\n\r\n", route, seed)
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	firstByte = readLabClock()
	i.EndWake()
	require.NoError(t, err)
	body, _ := io.ReadAll(response.Body)
	require.NoError(t, s.Verify(route, fmt.Sprint(seed), string(body)))
	return
}

type labTarget struct {
	name, variant string
	service       realapps.Service
	spec          driver.RestoreSpec
	suspended     driver.Suspended
	files         []string
	driver        *Driver
}

func (x *labTarget) suspend(t *testing.T, i *instance) {
	var err error
	x.suspended, err = i.Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }, OnPeerEvent: func(string) {}})
	require.NoError(t, err, x.name)
	x.suspended.(*suspendedInstance).snapshot.metadata.Realtime -= int64(labSleep)
}

const labSleep = 100 * time.Second

func splitLabSetting(name, fallback string) []string {
	return strings.Split(cmp.Or(os.Getenv(name), fallback), ",")
}

func readLabCounters() []float64 {
	var usage unix.Rusage
	unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return []float64{readLabCPU(0), float64(usage.Nvcsw), float64(usage.Inblock) * 512 / 1e6, float64(lab.RequestCount.Load()), float64(lab.ServedPageCount.Load()), float64(lab.DecodedPageCount.Load()), float64(lab.ZeroPageCount.Load())}
}

func (x *labTarget) wake(t *testing.T) *instance {
	if x.suspended == nil {
		return restoreSnapshot(t, x.driver, x.spec).(*instance)
	}
	resumed, err := x.suspended.Resume(t.Context(), x.spec)
	require.NoError(t, err, x.name)
	x.suspended = nil
	return resumed.(*instance)
}

// TestLab prints one line for each wake on a route's first use. The mode "unseen" is a clone whose warm-up omitted
// the route, and "resume" was suspended after each of EARLIER requests for another. A burst wakes all apps at once.
func TestLab(t *testing.T) {
	runtime.GOMAXPROCS(runtime.NumCPU() + 13)
	debug.SetGCPercent(400)
	variants, drivers := splitLabSetting("VARIANTS", "base"), map[string]*Driver{}
	for _, variant := range variants {
		lab.Variant.Store(variant)
		drivers[variant] = startDriver(t, Config{})
		drivers[variant].pool.Load().SetReserve(6)
	}
	var targets []*labTarget
	var tasks sync.WaitGroup
	mode := os.Getenv("MODE")
	for _, app := range realapps.MixApps {
		if !slices.Contains(splitLabSetting("APPS", app.Name), app.Name) {
			continue
		}
		x := &labTarget{name: app.Name, service: realapps.Service{Name: "s", App: app}}
		targets = append(targets, x)
		tasks.Go(func() {
			directory := t.TempDir() + "/app"
			require.NoError(t, x.service.CreateDirectory(t.Context(), "/work/tmp/realapps/"+app.Name, directory))
			spec := driver.BuildSpec{ArtifactDirectory: directory, Command: app.Command, Environment: []string{"SECRET=" + x.service.GetSecret()}, Secrets: []string{x.service.GetSecret()}}
			for _, route := range app.Routes {
				if mode == "unseen" && route != "/file" {
					spec.WarmupPaths = append(spec.WarmupPaths, slices.Repeat([]string{route + "?seed=0"}, 50)...)
				}
			}
			x.spec = buildSnapshot(t, drivers[variants[0]], spec)
		})
	}
	tasks.Wait()
	unix.Sync()
	count, _ := strconv.Atoi(cmp.Or(os.Getenv("N"), "10"))
	earlierCount, _ := strconv.Atoi(cmp.Or(os.Getenv("EARLIER"), "2"))
	duration, _ := time.ParseDuration(cmp.Or(os.Getenv("DURATION"), "1h"))
	fmt.Println("H total miss appcpu hostcpu switches diskMB requests served decoded zero")
	for n, startTime := 0, time.Now(); n < count && time.Since(startTime) < duration; n++ {
		for _, groupSize := range []int{1, len(targets)} {
			for index := range variants {
				variant := variants[(index+n)%len(variants)]
				lab.Variant.Store(variant)
				for _, x := range targets {
					x.driver = drivers[variant]
					tasks.Go(func() {
						for k := 0; mode == "resume" && k < earlierCount; k++ {
							i := x.wake(t)
							sendLabRequest(t, i, x.service, x.service.App.Routes[0], k)
							i.WaitUntilIdle(t.Context())
							x.suspend(t, i)
						}
					})
				}
				tasks.Wait()
				for group := range slices.Chunk(targets, groupSize) {
					time.Sleep(30 * time.Millisecond)
					instances, ends, misses := make([]*instance, groupSize), make([]float64, groupSize), make([]int, groupSize)
					before, start := readLabCounters(), readLabClock()
					for k, x := range group {
						tasks.Go(func() {
							instances[k] = x.wake(t)
							ends[k] = sendLabRequest(t, instances[k], x.service, "/file", n)
							misses[k] = instances[k].sandbox.Memory().ReadStatistics().MissCount
						})
					}
					tasks.Wait()
					row := make([]float64, 3)
					for k, value := range readLabCounters() {
						row = append(row, value-before[k])
					}
					for k, i := range instances {
						pid, _ := i.sandbox.ReadInitPID()
						appCPU, _, _ := readLabTree(pid)
						row[0], row[1], row[2] = row[0]+(ends[k]-start)/float64(groupSize), row[1]+float64(misses[k]), row[2]+appCPU
						tasks.Go(func() { i.killAndWait() })
					}
					tasks.Wait()
					name := group[0].name
					if groupSize > 1 {
						name = "burst"
					}
					fmt.Println("W", mode+":"+name, variant, strings.Trim(fmt.Sprintf("%.1f", row), "[]"))
				}
			}
		}
	}
}
