// Package hotspot finds the state of the JDK's random number generators in the heap
// of a HotSpot JVM, version 11 or later.
package hotspot

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const providerPackage = "sun/security/provider/"

// openHeap returns nil unless the process has loaded a JVM.
func openHeap(space *memory.Space) (*heap, error) {
	index := slices.IndexFunc(space.Areas, func(area procfs.Area) bool { return procfs.ParseBaseName(area.Path) == "libjvm.so" })
	if index < 0 {
		return nil, nil
	}
	m := newMachine(space, space.Areas[index].Start)
	flags := m.readFlags()
	// Objects must not be moving. These collectors move them while the app runs.
	for _, collector := range []string{"UseZGC", "UseShenandoahGC"} {
		if flags[collector] {
			return nil, fmt.Errorf("-XX:+%s is not supported; use the G1, parallel or serial collector", collector)
		}
	}
	activityOffset := m.getMember("CollectedHeap::_is_stw_gc_active", "CollectedHeap::_is_gc_active")
	if m.ReadInteger(m.readMember(0, "Universe::_collectedHeap")+activityOffset, 1) == 1 {
		return nil, &checkpoint.TransientError{Cause: errors.New("the JVM does not stop collecting garbage")}
	}
	return newHeap(m, flags), nil
}

// PatchGenerators adds the patches for SecureRandom and for the JDK's shared
// generators. It does nothing unless the process has loaded a JVM.
func PatchGenerators(space *memory.Space) error {
	h, err := openHeap(space)
	if h == nil {
		return err
	}
	h.patchSeeds()
	threadCount := h.patchThreadLocalRandom()
	h.patchSHA1Generators(h.patchNativeGenerators())
	h.patchDRBGs()
	switch {
	case h.missingMember != "":
		return fmt.Errorf("this JVM does not describe %s; use HotSpot 11 to 25", h.missingMember)
	case threadCount == 0:
		return errors.New("no thread was found in the heap of the JVM; use HotSpot 11 to 25")
	}
	return nil
}

// listSharedGenerators returns the JDK's own instances of java.util.Random.
func (h *heap) listSharedGenerators() []uint64 {
	return []uint64{
		h.resolvePath("java/lang/Math$RandomNumberGeneratorHolder", "randomNumberGenerator"),
		h.resolvePath("java/lang/StrictMath$RandomNumberGeneratorHolder", "randomNumberGenerator"),
		h.resolvePath("java/util/Collections", "r"),
	}
}

// patchSeeds randomizes the JDK's shared generators, and the seeds from which new generators start.
func (h *heap) patchSeeds() {
	atomicLongs := []uint64{
		h.resolvePath("java/util/Random", "seedUniquifier"),
		h.resolvePath("java/util/SplittableRandom", "defaultGen"),
		h.resolvePath("java/util/concurrent/ThreadLocalRandom", "seeder"),
	}
	for _, generator := range h.listSharedGenerators() {
		atomicLongs = append(atomicLongs, h.readReference(h.locateField(generator, "seed")))
	}
	for name := range h.classes {
		if strings.HasPrefix(name, "jdk/random/") || strings.HasPrefix(name, "jdk/internal/random/") {
			atomicLongs = append(atomicLongs, h.resolvePath(name, "defaultGen"), h.resolvePath(name, "DEFAULT_GEN"))
		}
	}
	for _, object := range atomicLongs {
		if address := h.locateField(object, "value"); address != 0 {
			h.RandomizeBytes(address, 8)
		}
	}
}

// patchThreadLocalRandom randomizes the seed of each thread that has one, and
// returns the count of platform threads.
func (h *heap) patchThreadLocalRandom() (threadCount int) {
	offset, found := h.findFieldOffset(h.classes["java/lang/Thread"], "threadLocalRandomSeed")
	if !found {
		return 0
	}
	threads := h.listThreads()
	for _, thread := range threads {
		if seed := h.readThreadObject(thread) + offset; h.ReadWord(seed) != 0 {
			h.RandomizeBytes(seed, 8)
		}
	}
	for thread := range h.findInstances("java/lang/VirtualThread") {
		if h.ReadWord(thread+offset) == 0 {
			continue
		}
		// Another object may overlap the fields of one that is garbage.
		if isLive, isComplete := h.getLiveObjects(); isLive[thread] {
			h.RandomizeBytes(thread+offset, 8)
		} else if !isComplete {
			h.ReportHazard("a virtual thread may have a seed among more than %d objects", maxLiveObjectCount)
		}
	}
	return len(threads)
}

func (h *heap) patchIntField(object uint64, name string, value uint32) {
	if address := h.locateField(object, name); address != 0 {
		h.PatchInteger(address, 4, uint64(value))
	}
}

// patchNativeGenerators empties the buffers of NativePRNG, the default SecureRandom.
// They expire after 100 ms by the wall clock, which is not enough: a restore can be
// sooner, or on a host whose clock is behind. It returns the SHA1PRNG instances
// that NativePRNG mixes into the kernel's bytes, which need no new seed.
func (h *heap) patchNativeGenerators() (mixers []uint64) {
	for _, class := range []string{"NativePRNG", "NativePRNG$Blocking", "NativePRNG$NonBlocking"} {
		h.patchIntField(h.resolvePath(providerPackage+class, "INSTANCE"), "buffered", 0)
		mixers = append(mixers, h.resolvePath(providerPackage+class, "INSTANCE", "mixRandom"))
	}
	return mixers
}

// patchSHA1Generators makes each SHA1PRNG except mixers seed itself again, by
// setting its state to null. Overwriting the state would be unsafe: an instance
// may be garbage whose array has been replaced by another object.
func (h *heap) patchSHA1Generators(mixers []uint64) {
	const stateSize, lockBits, unlocked, moved = 20, 3, 1, 3
	seeder := h.resolvePath(providerPackage+"SecureRandom$SeederHolder", "seeder")
	for object := range h.findInstances(providerPackage + "SecureRandom") {
		field, lock := h.locateField(object, "state"), h.ReadWord(object)&lockBits
		content := h.locateByteArray(h.readReference(field), stateSize)
		if content == 0 || lock == moved || slices.Contains(mixers, object) {
			continue
		}
		h.patchIntField(object, "remCount", 0)
		if object == seeder || lock != unlocked { // live, and its state must not be null
			h.RandomizeBytes(content, stateSize)
		} else {
			h.PatchInteger(field, h.references.size, 0)
		}
	}
}

// patchDRBGs makes each DRBG reseed on its next use, as it does when its counter overflows.
func (h *heap) patchDRBGs() {
	for object := range h.findInstances(providerPackage+"HashDrbg", providerPackage+"HmacDrbg", providerPackage+"CtrDrbg") {
		if h.ReadInteger(h.locateField(object, "reseedInterval"), 4) == math.MaxInt32 {
			h.patchIntField(object, "reseedCounter", math.MaxInt32+1)
		}
	}
}
