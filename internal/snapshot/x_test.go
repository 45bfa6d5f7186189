package snapshot_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"cirrus.example/cirrus/internal/snapshot/image"
	"cirrus.example/cirrus/internal/snapshot/plan"
	"cirrus.example/cirrus/internal/snapshot/procfs"
	"cirrus.example/cirrus/internal/snapshot/restore"
	"github.com/stretchr/testify/require"
)

func setX(v string) {
	plan.X = map[string]int{}
	for _, kv := range strings.Split(v, ",") {
		k, n, ok := strings.Cut(kv, "=")
		plan.X[k] = 1
		if ok {
			plan.X[k], _ = strconv.Atoi(n)
		}
	}
}

func TestX(t *testing.T) {
	variants := strings.Fields(os.Getenv("V"))
	n, _ := strconv.Atoi(os.Getenv("N"))
	for _, app := range strings.Fields(os.Getenv("A")) {
		name, heap, _ := strings.Cut(app, "-")
		heap, boot, _ := strings.Cut(heap, "-")
		setX(boot)
		b := bootApp(t, getServerCommand(t, name, heap)...)
		time.Sleep(300 * time.Millisecond)
		plain := b.saveImage()
		var images []*image.Image
		for _, v := range variants {
			setX(v)
			if plan.X["plain"] == 1 {
				images = append(images, plain)
			} else {
				images = append(images, optimizeImage(t, plain))
			}
		}
		res := make([][11][]float64, len(variants))
		for range n {
			for i, v := range variants {
				setX(v)
				s := startSandbox(t, 1)
				target := s.prepareTarget()
				mem, _ := procfs.OpenMemory(s.pid)
				if plan.X["evict"] == 1 {
					images[i].EvictFromPageCache()
				}
				time.Sleep(2 * time.Millisecond)
				c0, t0 := sumProcessorTime(s.pid), time.Now()
				require.NoError(t, target.Start(images[i], restore.Options{Mode: plan.Mode(plan.X["mode"])}))
				s.getBody("/")
				res[i][9] = append(res[i][9], time.Since(t0).Seconds()*1e3)
				time.Sleep(time.Millisecond)
				res[i][10] = append(res[i][10], (sumProcessorTime(s.pid)-c0).Seconds()*1e3)
				buf := make([]byte, 256)
				mem.ReadAt(buf, plan.BarrierAddress+256)
				mem.Close()
				for m := range 9 {
					res[i][m] = append(res[i][m], max(0, time.Unix(int64(binary.LittleEndian.Uint64(buf[16*m:])), int64(binary.LittleEndian.Uint64(buf[16*m+8:]))).Sub(t0).Seconds()*1e3))
				}
				s.stop()
			}
		}
		load, _ := os.ReadFile("/proc/loadavg")
		fmt.Printf("%-22s start files  fork clone  maps   fds fault  gate workr   P50   cpu | p10 p90 load %.5s\n", app, load)
		for i, v := range variants {
			fmt.Printf("%-22s", v)
			for m := range res[i] {
				slices.Sort(res[i][m])
				fmt.Printf(" %5.2f", res[i][m][n/2])
			}
			st, _ := images[i].ReadState()
			p := st.Processes[len(st.Processes)-1]
			var w, r uint64
			seg := 0
			for _, x := range p.WriteSet {
				w += x.Size() >> 12
			}
			for _, x := range p.ReadSet {
				r += x.Size() >> 12
			}
			for _, m := range p.Mappings {
				seg += len(m.Segments)
			}
			fmt.Printf(" | %.2f %.2f thr %d map %d seg %d w %d r %d ws %.1fM\n", res[i][9][n/10], res[i][9][n*9/10], len(p.Threads), len(p.Mappings), seg, w, r, float64(images[i].WorkingSetSection().Size())/(1<<20))
		}
	}
}
