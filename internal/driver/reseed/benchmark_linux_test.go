package reseed_test

import (
	"slices"
	"testing"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/reseed"
)

// BenchmarkReseeding alternates builds and wakes with and without reseeding, and
// reports the medians. The first request uses every generator.
func BenchmarkReseeding(b *testing.B) {
	const wakesPerBuild = 40
	d := startDriver(b)
	for _, app := range apps[:4] {
		b.Run(app.name, func(b *testing.B) {
			reseeded := prepareApp(b, app)
			plain := reseeded
			plain.Environment = append([]string{reseed.DisablingVariable}, plain.Environment...)
			samples := map[string][]time.Duration{}
			for b.Loop() {
				snapshots := map[string]driver.RestoreSpec{}
				for name, spec := range map[string]driver.BuildSpec{"reseeded": reseeded, "plain": plain} {
					start := time.Now()
					snapshots[name] = buildSnapshot(b, d, spec)
					samples["build-"+name] = append(samples["build-"+name], time.Since(start))
				}
				for range wakesPerBuild {
					for _, name := range []string{"reseeded", "plain"} {
						_, latency := wakeApp(b, d, snapshots[name])
						samples["wake-"+name] = append(samples["wake-"+name], latency)
					}
				}
			}
			for name, durations := range samples {
				slices.Sort(durations)
				b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-ms")
			}
		})
	}
}
