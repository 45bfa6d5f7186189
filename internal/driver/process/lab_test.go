//go:build linux

package process

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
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
	"cirrus.example/cirrus/internal/driver/snapshot/image"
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
	rows          [][]float64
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

func TestLab(t *testing.T) {
	runtime.GOMAXPROCS(runtime.NumCPU() + 13)
	debug.SetGCPercent(400)
	d := startDriver(t, Config{})
	d.pool.Load().SetReserve(4)
	var targets []*labTarget
	for _, variant := range splitLabSetting("VARIANTS", "base") {
		lab.Variant.Store(variant)
		var builds sync.WaitGroup
		for _, mode := range splitLabSetting("MODES", "clone,resume") {
			for _, app := range realapps.MixApps {
				if !slices.Contains(splitLabSetting("APPS", app.Name), app.Name) {
					continue
				}
				x := &labTarget{name: mode + ":" + app.Name + ":" + variant, variant: variant, service: realapps.Service{Name: "s", App: app}}
				targets = append(targets, x)
				builds.Go(func() {
					directory := t.TempDir() + "/app"
					require.NoError(t, x.service.CreateDirectory(t.Context(), "/work/tmp/realapps/"+app.Name, directory))
					filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
						if info, _ := entry.Info(); info.Mode().IsRegular() && (info.Size() > 100<<10 || !strings.Contains(path, "node_modules")) {
							x.files = append(x.files, path)
						}
						return nil
					})
					spec := driver.BuildSpec{ArtifactDirectory: directory, Command: app.Command, Environment: []string{"SECRET=" + x.service.GetSecret()}, Secrets: []string{x.service.GetSecret()}}
					if mode == "resume" {
						spec.StartMode = driver.StartBoot
					}
					for _, route := range app.Routes {
						if mode == "clone" || mode == "warmres" || mode == "unseen" && route != "/file" {
							spec.WarmupPaths = append(spec.WarmupPaths, slices.Repeat([]string{route + "?seed=0"}, 50)...)
						}
					}
					x.spec = buildSnapshot(t, d, spec)
					x.spec.WorkingSetPath = x.spec.SnapshotPath + ".set"
					if mode == "unseen" || mode == "cold" {
						x.spec.WorkingSetPath = ""
					}
					if mode == "resume" || mode == "auto" || mode == "warmres" {
						i := restoreSnapshot(t, d, x.spec).(*instance)
						if mode == "auto" {
							sendLabRequest(t, i, x.service, app.Routes[0], 1)
						}
						i.WaitUntilIdle(t.Context())
						x.suspend(t, i)
					}
				})
			}
		}
		builds.Wait()
	}
	if os.Getenv("SHARED") != "" {
		var copies []*labTarget
		for _, x := range targets {
			for _, variant := range splitLabSetting("SHARED", "") {
				y := *x
				y.name, y.variant = strings.TrimSuffix(x.name, x.variant)+variant, variant
				copies = append(copies, &y)
			}
		}
		targets = copies
	}
	slices.SortStableFunc(targets, func(a, b *labTarget) int {
		return cmp.Compare(strings.TrimSuffix(a.name, a.variant), strings.TrimSuffix(b.name, b.variant))
	})
	unix.Sync()
	if os.Getenv("WAIT") != "" {
		time.Sleep(10 * time.Second)
	}
	const routes = "0102013041"
	skipped, _ := strconv.Atoi(cmp.Or(os.Getenv("SKIP"), "12"))
	count, _ := strconv.Atoi(cmp.Or(os.Getenv("N"), "20"))
	columns := strings.Fields("over total load ready disk miss MB hostcpu appcpu minflt majflt next3 latemiss usedMB sample lateMB latecpu")
	for n := range skipped + count {
		if n == skipped {
			fmt.Println("MEASURING")
		}
		for _, x := range targets {
			lab.Variant.Store(x.variant)
			for _, path := range x.files {
				file, _ := os.Open(path)
				unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				file.Close()
			}
			time.Sleep(30 * time.Millisecond)
			route := x.service.App.Routes[routes[n%len(routes)]-'0']
			if x.spec.WorkingSetPath == "" {
				route = "/file"
			}
			cpu, start := readLabCPU(0), readLabClock()
			var i *instance
			if x.suspended != nil {
				r, err := x.suspended.Resume(t.Context(), x.spec)
				require.NoError(t, err, x.name)
				i = r.(*instance)
			} else {
				i = restoreSnapshot(t, d, x.spec).(*instance)
			}
			ready := readLabClock()
			end := sendLabRequest(t, i, x.service, route, n)
			hostCPU, st := readLabCPU(0)-cpu, i.sandbox.Memory().ReadStatistics()
			pid, _ := i.sandbox.ReadInitPID()
			appCPU, minor, major := readLabTree(pid)
			time.Sleep(time.Millisecond)
			sampleStart := readLabClock()
			accesses := i.sandbox.SampleAccesses()
			sampleTime := readLabClock() - sampleStart
			if os.Getenv("TRACE") != "" {
				state, _ := i.snapshot.getImage(i.origin.spec).ReadState()
				line := fmt.Appendf(nil, "T %s %s", x.name, route)
				for _, p := range state.Processes {
					for _, m := range p.Mappings {
						for _, s := range m.Segments {
							for a := s.Start; a < s.End; a += 4096 {
								if accesses.Mapped.Contains(uint32((s.Offset + a - s.Start) / 4096)) {
									line = fmt.Appendf(line, " %d", uint64(p.PID)<<40|a>>12)
								}
							}
						}
					}
				}
				fmt.Println(string(line))
			}
			warm, slowest := 1e9, 0.0
			for k := range 3 {
				sent := readLabClock()
				elapsed := sendLabRequest(t, i, x.service, route, n*100+k) - sent
				warm, slowest = min(warm, elapsed), max(slowest, elapsed)
			}
			time.Sleep(15 * time.Millisecond)
			late := i.sandbox.Memory().ReadStatistics()
			row := []float64{end - start - warm, end - start, st.LoadTime.Seconds() * 1e3, ready - start, st.DiskTime.Seconds() * 1e3, float64(st.MissCount), float64(st.LoadedBytes) / 1e6, hostCPU, appCPU, minor, major, slowest, float64(late.MissCount - st.MissCount), float64(accesses.Mapped.Len()) * 4096 / 1e6, sampleTime, float64(late.LoadedBytes-st.LoadedBytes) / 1e6, readLabCPU(0) - cpu - hostCPU}
			fmt.Printf("W %s %d %s %.3f %.3f %.1f\n", x.name, n, route, start, end, row)
			if n >= skipped {
				x.rows = append(x.rows, row)
			}
			if n == skipped+count-1 {
				state, _ := i.snapshot.getImage(i.origin.spec).ReadState()
				fmt.Printf("S %s %+v", x.name, state.Summarize().Stages)
				for _, p := range state.Processes {
					var read, written, segments uint64
					for _, x := range p.ReadSet {
						read += x.Size() / 4096
					}
					for _, x := range p.WriteSet {
						written += x.Size() / 4096
					}
					for _, m := range p.Mappings {
						segments += uint64(len(m.Segments))
					}
					if os.Getenv("AREAS") != "" {
						loaded := i.sandbox.Memory().GetPreloadedPages()
						for _, m := range p.Mappings {
							var stored, hot, used, w int
							for _, s := range m.Segments {
								for a := s.Start; a < s.End; a += 4096 {
									page := uint32((s.Offset + a - s.Start) / 4096)
									stored++
									if loaded.Contains(page) {
										hot++
									}
									if accesses.Mapped.Contains(page) {
										used++
									}
									if image.ContainsAddress(p.WriteSet, a) {
										w++
									}
								}
							}
							if hot > 60 {
								fmt.Printf("\nA %x %dK p%d k%d stored=%d hot=%d used=%d w=%d", m.Start, m.Size()>>10, m.Protection, m.Kind, stored, hot, used, w)
							}
						}
					}
					fmt.Printf(" [thr=%d map=%d seg=%d R=%d W=%d/%d]", len(p.Threads), len(p.Mappings), segments, read, written, len(p.WriteSet))
				}
				fmt.Println()
			}
			if x.suspended != nil {
				i.WaitUntilIdle(t.Context())
				x.suspend(t, i)
			} else {
				i.killAndWait()
			}
		}
	}
	fmt.Printf("R %-28s", "")
	for _, name := range append(columns, "mean", "p90", "max", "avgmiss") {
		fmt.Printf(" %s", name)
	}
	for _, x := range targets {
		fmt.Printf("\nR %-28s", x.name)
		var tail string
		for index := range columns {
			var values []float64
			sum := 0.0
			for _, row := range x.rows {
				values, sum = append(values, row[index]), sum+row[index]
			}
			slices.Sort(values)
			fmt.Printf(" %5.4g", float64(int(values[len(values)/2]*10))/10)
			if index == 0 {
				tail = fmt.Sprintf(" | %.1f %.1f %.1f", sum/float64(count), values[len(values)*9/10-1], values[len(values)-1])
			} else if index == 5 {
				tail += fmt.Sprintf(" %.0f", sum/float64(count))
			}
		}
		fmt.Print(tail)
	}
	fmt.Println()
}
