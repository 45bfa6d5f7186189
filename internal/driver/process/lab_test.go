//go:build linux

package process

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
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
	"cirrus.example/cirrus/internal/lab"
)

func labCPU(pid int) float64 {
	var used unix.Timespec
	_ = unix.ClockGettime(^int32(pid)<<3|2, &used)
	return float64(used.Nano()) / 1e6
}

func labRequest(t *testing.T, i driver.Instance, s realapps.Service, route string, seed uint64) time.Time {
	socket, err := i.Connect()
	require.NoError(t, err)
	c := os.NewFile(uintptr(socket), "app")
	defer c.Close()
	c.SetDeadline(time.Now().Add(20 * time.Second))
	fmt.Fprintf(c, "GET %s?seed=%d HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 1.2.3.4\r\nUser-Agent: lab\r\n\r\n", route, seed)
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	at := time.Now()
	i.(*instance).sandbox.Memory().EndWake()
	require.NoError(t, err)
	body, _ := io.ReadAll(response.Body)
	require.NoError(t, s.Verify(route, fmt.Sprint(seed), string(body)))
	return at
}

func TestLab(t *testing.T) {
	d := startDriver(t, Config{})
	d.SetDormantServiceCount(150)
	runtime.GOMAXPROCS(runtime.NumCPU() + 1)
	count, _ := strconv.Atoi(os.Getenv("N"))
	variants := strings.Fields(os.Getenv("V"))
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	fmt.Println("variant first/miss p50 p90 max | started load restored hostcpu appcpu miss50/90 MB appMB | follow/miss burst diskMB")
	for _, app := range realapps.MixApps {
		if !slices.Contains(strings.Fields(os.Getenv("A")), app.Name) {
			continue
		}
		if app.Name == "nextjs" {
			app.Command = []string{"node", "--no-memory-reducer", "node_modules/next/dist/bin/next", "start"}
		}
		if app.Name == "express" {
			app.Command = []string{"node", "--no-memory-reducer", "server.js"}
		}
		service := realapps.Service{Name: "s", App: app}
		directory := t.TempDir() + "/app"
		require.NoError(t, service.CreateDirectory(t.Context(), os.Getenv("APPS")+"/"+app.Name, directory))
		var paths []string
		filepath.WalkDir(directory, func(p string, e fs.DirEntry, _ error) error {
			if e.Type().IsRegular() {
				paths = append(paths, p)
			}
			return nil
		})
		used := map[string]bool{}
		evict := func() (size float64) {
			for _, p := range paths {
				fd, _ := unix.Open(p, unix.O_CLOEXEC, 0)
				var st unix.Cachestat_t
				unix.Cachestat(uint(fd), &unix.CachestatRange{}, &st, 0)
				if st.Cache > 0 {
					used[p] = true
					size += float64(st.Cache) / 256
					unix.SyncFileRange(fd, 0, 0, 7)
					unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
				}
				unix.Close(fd)
			}
			return size
		}
		specs := map[string]driver.RestoreSpec{}
		results := map[string]map[string][]float64{}
		built := map[string]driver.RestoreSpec{}
		for _, v := range variants {
			lab.Variant.Store(&v)
			buildKey, _, _ := strings.Cut(v, ",/")
			spec := driver.BuildSpec{ArtifactDirectory: directory, Command: app.Command, Environment: []string{"SECRET=" + service.GetSecret()}, Secrets: []string{service.GetSecret()}, StartMode: driver.StartClone}
			for _, route := range app.Routes[:lab.Get("routes", 5)] {
				spec.WarmupPaths = append(spec.WarmupPaths, slices.Repeat([]string{route + "?seed=0"}, 50)...)
			}
			if _, ok := built[buildKey]; !ok {
				built[buildKey] = buildSnapshot(t, d, spec)
				built[buildKey].Snapshot.(*snapshot).metadata.Realtime -= int64(5 * time.Minute)
			}
			r := built[buildKey]
			if lab.Get("learn", 1) == 1 {
				r.WorkingSetPath = os.TempDir() + fmt.Sprintf("/pager-set-%d", rand.Int())
				defer os.Remove(r.WorkingSetPath)
			}
			if lab.Get("keep", 0) == 1 {
				kept := restoreSnapshot(t, d, r)
				defer kept.Stop(0)
			}
			specs[v], results[v] = r, map[string][]float64{}
		}
		evict()
		clear(used)
		var mutex sync.Mutex
		for n := range count + 15 {
			if n == 5 {
				paths = slices.DeleteFunc(paths, func(p string) bool { return !used[p] })
			}
			for _, v := range variants {
				lab.Variant.Store(&v)
				add := func(k string, x float64) {
					mutex.Lock()
					defer mutex.Unlock()
					if n == 0 {
						results[v]["0"+k] = []float64{x}
					} else if n >= 12 {
						results[v][k] = append(results[v][k], x)
					}
				}
				random := rand.New(rand.NewPCG(uint64(n), 1))
				route := app.Routes[(n+1)%5]
				cpu, start := labCPU(0), time.Now()
				if n >= count+12 {
					var wg sync.WaitGroup
					var all [7]driver.Instance
					start = time.Now()
					for k := range all {
						wg.Go(func() {
							spec := specs[v]
							spec.SnapshotPath = strings.Repeat("/", k) + spec.SnapshotPath
							all[k] = restoreSnapshot(t, d, spec)
							labRequest(t, all[k], service, route, 1)
						})
					}
					wg.Wait()
					add("burst", ms(time.Since(start)))
					for _, i := range all {
						i.(*instance).killAndWait()
					}
					time.Sleep(150 * time.Millisecond)
					continue
				}
				i := restoreSnapshot(t, d, specs[v]).(*instance)
				add("started", ms(time.Since(start)))
				go func() { <-i.Restored(); add("restored", ms(time.Since(start))) }()
				add("t", ms(labRequest(t, i, service, route, random.Uint64()).Sub(start)))
				add("host", labCPU(0)-cpu)
				st := i.sandbox.Memory().ReadStatistics()
				pid, _ := i.sandbox.ReadInitPID()
				total := 0.0
				for _, p := range listDescendants(pid) {
					total += labCPU(p)
				}
				add("app", total)
				add("load", ms(st.LoadTime))
				add("miss", float64(st.MissCount))
				add("mb", float64(st.LoadedBytes)/1e6)
				if n%8 == 4 && n > 11 {
					var slowest time.Duration
					for range 200 {
						s := time.Now()
						slowest = max(slowest, labRequest(t, i, service, app.Routes[random.IntN(5)], random.Uint64()).Sub(s))
					}
					add("follow", ms(slowest))
					add("fmb", float64(i.sandbox.Memory().ReadStatistics().LoadedBytes)/1e6)
					add("fmiss", float64(i.sandbox.Memory().ReadStatistics().MissCount))
				}
				if n == 0 && os.Getenv("DUMP") == v {
					ws := i.sandbox.Memory().GetWorkingSet()
					state, _ := i.snapshot.getImage(specs[v]).ReadState()
					for _, p := range state.Processes {
						var r, w, segments, copied uint64
						for _, x := range p.ReadSet {
							r += x.Size() / 4096
						}
						for _, x := range p.WriteSet {
							w += x.Size() / 4096
						}
						for _, m := range p.Mappings {
							hc := 0
							for _, s := range m.Segments {
								for o := s.Offset; o < s.Offset+s.Size(); o += 4096 {
									if ws.Contains(uint32(o / 4096)) {
										hc++
									}
								}
							}
							if hc > 100 {
								fmt.Printf("    %x size %d hot %d kind %d advice %x prot %d\n", m.Start, m.Size()/4096, hc, m.Kind, m.Advice, m.Protection)
							}
							segments += uint64(len(m.Segments))
							for _, s := range m.Segments {
								if m.MustCopy {
									copied += s.Size() / 4096
								}
							}
						}
						fmt.Println("  pid", p.PID, "threads", len(p.Threads), "maps", len(p.Mappings), "segments", segments, "read", r, "write", w, len(p.WriteSet), "copied", copied)
					}
					fmt.Println(st)
					fmt.Println("  program", i.snapshot.metadata.ProgramSection(), i.snapshot.metadata.ProgramSection().Size(), "layer", i.snapshot.layer != nil, i.snapshot.metadata.Summary().Stages)
				}
				i.killAndWait()
				time.Sleep(25 * time.Millisecond)
				if st.MissCount > 6 {
					time.Sleep(100 * time.Millisecond)
				}
				add("appmb", evict())
			}
		}
		fmt.Println(app.Name)
		for _, v := range variants {
			q := func(k string, f float64) float64 {
				x := slices.Sorted(slices.Values(results[v][k]))
				return x[int(float64(len(x)-1)*f)]
			}
			info, _ := os.Stat(specs[v].SnapshotPath)
			fmt.Printf(" %s %.0f/%.0f %.1f %.1f %.0f | %.1f %.1f %.1f %.1f %.1f %.0f/%.0f %.1f %.1f | %.0f/%.0f/%.0f %.0f %.0f\n", v, q("0t", 0), q("0miss", 0), q("t", .5), q("t", .9), q("t", 1), q("started", .5), q("load", .5), q("restored", .5), q("host", .5), q("app", .5),
				q("miss", .5), q("miss", .9), q("mb", .5), q("appmb", .5), q("follow", .5), q("fmiss", .5), q("fmb", .5), q("burst", .5), float64(info.Size())/1e6)
		}
	}
}
