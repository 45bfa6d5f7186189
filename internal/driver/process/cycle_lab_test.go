//go:build linux

package process

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/internal/driver"
)

func readLabCPU() float64 {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return float64(used.Nano()) / 1e6
}

func sendLabRequest(t *testing.T, i *instance, s realapps.Service, route string, seed int) {
	socket, err := i.Connect()
	require.NoError(t, err)
	c := os.NewFile(uintptr(socket), "app")
	defer c.Close()
	c.SetDeadline(time.Now().Add(60 * time.Second))
	fmt.Fprintf(c, "GET %s?seed=%d HTTP/1.1\r\nHost: localhost\r\n\r\n", route, seed)
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	i.EndWake()
	require.NoError(t, err)
	body, _ := io.ReadAll(response.Body)
	require.NoError(t, s.Verify(route, fmt.Sprint(seed), string(body)))
}

// TestCycleLab prints the cost of cycles of $APP. $MODE is resume, clone, boot or abort.
func TestCycleLab(t *testing.T) {
	d := startDriver(t, Config{})
	mode := os.Getenv("MODE")
	cycleCount, _ := strconv.Atoi(os.Getenv("CYCLES"))
	for _, app := range slices.Concat(realapps.MixApps, realapps.OtherApps) {
		if os.Getenv("APP") != app.Name {
			continue
		}
		service := realapps.Service{Name: "s", App: app}
		directory := t.TempDir() + "/app"
		require.NoError(t, service.CreateDirectory(t.Context(), os.Getenv("APPS")+"/"+app.Name, directory))
		build := driver.BuildSpec{ArtifactDirectory: directory, Command: app.Command, Environment: []string{"SECRET=" + service.GetSecret()}, Secrets: []string{service.GetSecret()}, StartMode: driver.StartAuto}
		if url := os.Getenv("DATABASE_URL"); url != "" {
			build.Environment = append(build.Environment, "DATABASE_URL="+url)
		}
		if mode == "boot" {
			build.StartMode = driver.StartBoot
		}
		spec := buildSnapshot(t, d, build)
		spec.WorkingSetPath = t.TempDir() + "/set"
		if path := os.Getenv("PROFILE"); path != "" {
			file, _ := os.Create(path)
			pprof.StartCPUProfile(file)
			defer pprof.StopCPUProfile()
		}
		random, values := rand.New(rand.NewPCG(1, 2)), map[string][]float64{}
		var suspended driver.Suspended
		for n := range cycleCount {
			add := func(name string, value float64) {
				if n >= 3 {
					values[name] = append(values[name], value)
				}
			}
			route := app.Routes[int(random.ExpFloat64()/math.Ln2)%len(app.Routes)]
			cpu, start := readLabCPU(), time.Now()
			var i *instance
			var initialCPU time.Duration
			if suspended != nil {
				r, err := suspended.Resume(t.Context(), spec)
				require.NoError(t, err)
				i = r.(*instance)
			} else {
				i = restoreSnapshot(t, d, spec).(*instance)
			}
			if mode != "boot" {
				initialCPU = i.ReadCPUTime()
			}
			sendLabRequest(t, i, service, route, n)
			wake := time.Since(start)
			var awake []time.Duration
			for k := range 3 {
				start = time.Now()
				sendLabRequest(t, i, service, route, n*100+k)
				awake = append(awake, time.Since(start))
			}
			slices.Sort(awake)
			add("1overhead", (wake-awake[1]).Seconds()*1000)
			time.Sleep(200 * time.Millisecond)
			add("3appcpu", (i.ReadCPUTime()-initialCPU).Seconds()*1000)
			add("2wakecpu", readLabCPU()-cpu)
			cpu, start = readLabCPU(), time.Now()
			var cost driver.SuspensionCost
			suspendSpec := driver.SuspendSpec{Admit: func(c driver.SuspensionCost) error { cost = c; return nil }, OnPeerEvent: func(string) {}}
			var err error
			if mode == "abort" {
				delay := time.Duration(random.IntN(80000)) * time.Microsecond
				ctx, cancel := context.WithTimeout(t.Context(), delay)
				if suspended, err = i.Suspend(ctx, suspendSpec); ctx.Err() != nil {
					add("6abortwait", (time.Since(start)-delay).Seconds()*1000)
				}
				cancel()
				if err == nil {
					r, err := suspended.Resume(t.Context(), spec)
					require.NoError(t, err)
					i = r.(*instance)
				}
				sendLabRequest(t, i, service, route, n)
			}
			if mode == "resume" || mode == "abort" {
				suspended, err = i.Suspend(t.Context(), suspendSpec)
				require.NoError(t, err)
			} else {
				before, last := i.ReadCPUTime(), time.Duration(0)
				i.Stop(10 * time.Second)
				for isRunning := true; isRunning; {
					select {
					case <-i.Exited():
						isRunning = false
					case <-time.After(5 * time.Millisecond):
					}
					last = max(last, i.ReadCPUTime())
				}
				add("6exitcpu", max(0, (last-before).Seconds()*1000))
			}
			time.Sleep(150 * time.Millisecond)
			add("4endcpu", readLabCPU()-cpu)
			add("5MB", float64(cost.WrittenBytes)/1e6)
		}
		line := fmt.Sprintf("LAB %-7s %-6s db=%t", app.Name, mode, os.Getenv("DATABASE_URL") != "")
		for _, name := range []string{"1overhead", "2wakecpu", "3appcpu", "4endcpu", "5MB", "6exitcpu", "6abortwait"} {
			v, sum := slices.Sorted(slices.Values(values[name])), 0.0
			for _, x := range v {
				sum += x
			}
			if len(v) > 0 && (name == "1overhead" || name == "6abortwait") {
				line += fmt.Sprintf(" %s=%.0f/%.0f/%.0f(n=%d)", name[1:], v[len(v)/2], v[len(v)*9/10], v[len(v)-1], len(v))
			} else if len(v) > 0 {
				line += fmt.Sprintf(" %s=%.1f", name[1:], sum/float64(len(v)))
			}
		}
		fmt.Println(line)
		fmt.Printf("SIZES %s %.1f\n", app.Name, values["5MB"])
	}
}
