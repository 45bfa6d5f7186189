//go:build linux

package process

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/realapps"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

func readLabCPU(pid int) float64 {
	var used unix.Timespec
	_ = unix.ClockGettime(^int32(pid)<<3|2, &used)
	return float64(used.Nano()) / 1e6
}

func readLabTreeCPU(pid int) (total float64) {
	children, _ := procfs.ListChildren(pid)
	for _, child := range children {
		total += readLabCPU(child) + readLabTreeCPU(child)
	}
	return total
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

func TestLab(t *testing.T) {
	d := startDriver(t, Config{})
	for _, app := range realapps.MixApps {
		if os.Getenv("APP") != app.Name {
			continue
		}
		service := realapps.Service{Name: "s", App: app}
		directory := t.TempDir() + "/app"
		require.NoError(t, service.CreateDirectory(t.Context(), os.Getenv("APPS")+"/"+app.Name, directory))
		spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: app.Command, Environment: []string{"SECRET=" + service.GetSecret(), "DATABASE_URL=" + os.Getenv("DATABASE_URL")}, Secrets: []string{service.GetSecret()}, StartMode: driver.StartBoot})
		i := restoreSnapshot(t, d, spec).(*instance)
		i.WaitUntilIdle(t.Context())
		for n, letter := range os.Getenv("ROUTES") {
			index, _ := strconv.Atoi(string(letter))
			var cost driver.SuspensionCost
			cpu := readLabCPU(0)
			s, err := i.Suspend(t.Context(), driver.SuspendSpec{Admit: func(c driver.SuspensionCost) error { cost = c; return nil }, OnPeerEvent: func(string) {}})
			require.NoError(t, err)
			suspendCPU := readLabCPU(0) - cpu
			time.Sleep(250 * time.Millisecond)
			cpu, start := readLabCPU(0), time.Now()
			r, err := s.Resume(t.Context(), spec)
			require.NoError(t, err)
			i = r.(*instance)
			resumed := time.Since(start)
			pid, _ := i.sandbox.ReadInitPID()
			restoreCPU := readLabTreeCPU(pid)
			sendLabRequest(t, i, service, app.Routes[index], n)
			total, hostCPU, appCPU, st := time.Since(start), readLabCPU(0)-cpu, readLabTreeCPU(pid), i.sandbox.Memory().ReadStatistics()
			for k := range 3 {
				sendLabRequest(t, i, service, app.Routes[index], n*100+k)
			}
			time.Sleep(200 * time.Millisecond)
			late := i.sandbox.Memory().ReadStatistics()
			state, _ := i.snapshot.getImage(i.origin.spec).ReadState()
			var read, written, segments uint64
			for _, p := range state.Processes {
				for _, x := range p.ReadSet {
					read += x.Size() / 4096
				}
				for _, x := range p.WriteSet {
					written += x.Size() / 4096
				}
				for _, m := range p.Mappings {
					segments += uint64(len(m.Segments))
				}
			}
			fmt.Printf("%s g%d r%d t=%d res=%d load=%d miss=%d MB=%.1f late=%d/%.1f cpu=%.0f+%.0f(%.0f) R=%d W=%d seg=%d lay=%t susp=%.0f/%.1f\n", app.Name, n, index, total.Milliseconds(), resumed.Milliseconds(), st.LoadTime.Milliseconds(), st.MissCount, float64(st.LoadedBytes)/1e6, late.MissCount-st.MissCount, float64(late.LoadedBytes-st.LoadedBytes)/1e6, hostCPU, appCPU, restoreCPU, read, written, segments, i.snapshot.layer != nil, suspendCPU, float64(cost.WrittenBytes)/1e6)
		}
		i.Stop(0)
	}
}
