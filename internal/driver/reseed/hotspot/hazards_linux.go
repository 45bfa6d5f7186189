package hotspot

import (
	"regexp"
	"slices"
)

const fixedRateHazard = "a task of scheduleAtFixedRate would replay its missed ticks at every wake"

var (
	// generatorType matches the base classes and interfaces of generators in the JDK, Kotlin, Apache Commons and Bouncy Castle.
	generatorType = regexp.MustCompile(`/(Random|SplittableRandom|RandomGenerator|SecureRandomSpi|UniformRandomProvider|SP80090DRBG)$`)
	// coveredGenerator matches the generators that are patched, or that only call another generator.
	coveredGenerator = regexp.MustCompile(`^(java/security/SecureRandom|java/util/concurrent/ThreadLocalRandom(\$.*)?|java/util/Random\$RandomWrapper|` +
		providerPackage + `(NativePRNG(\$.*)?|DRBG|SecureRandom)|kotlin/random/(Random\$Default|jdk8/PlatformThreadLocalRandom))$`)
)

// findHazards reports live objects that are wrong in a clone. A generator that the app
// created may have a constant seed or a random one, so it can be neither kept nor reseeded.
func (h *heap) findHazards() {
	if h.classes["org/bson/types/ObjectId"] != 0 {
		h.ReportHazard("bson derives every ObjectId from one random value")
	}
	for object := range h.findClassInstances(h.listUncoveredGeneratorClasses()) {
		h.hazardByObject[object] = "the app created a " + h.readClassName(h.readClass(object)) + " during boot"
	}
	for _, generator := range h.listSharedGenerators() {
		delete(h.hazardByObject, generator)
	}
	h.findFixedRateTasks()
	h.reportLiveHazards()
}

func (h *heap) findFixedRateTasks() {
	markIfFixedRate := func(task uint64) {
		if period := int64(h.ReadWord(h.locateField(task, "period"))); period > 0 { // a fixed delay is negative
			h.hazardByObject[task] = fixedRateHazard
		}
	}
	for task := range h.findInstances("java/util/concurrent/ScheduledThreadPoolExecutor$ScheduledFutureTask") {
		markIfFixedRate(task)
	}
	for queue := range h.findInstances("java/util/TaskQueue") {
		h.visitReferences(h.readReference(h.locateField(queue, "queue")), markIfFixedRate)
	}
}

func (h *heap) reportLiveHazards() {
	for object, hazard := range h.hazardByObject {
		if isLive, isComplete := h.getLiveObjects(); isLive[object] || !isComplete {
			h.ReportHazard("%s", hazard)
			if hazard == fixedRateHazard {
				h.MarkFixedRateTimer()
			}
		}
	}
}

// findEntropyUse reports that a SecureRandom has produced bytes. They may be a pool, a seed or a prefix of identifiers,
// which no search can find. NativePRNG creates one of mixers for its first bytes, and the other algorithms load a seeder.
// Their generateSeed loads SeedGenerator, while that of NativePRNG changes no object.
func (h *heap) findEntropyUse(mixers []uint64) {
	hasSeeder := h.classes[providerPackage+"SecureRandom$SeederHolder"] != 0 || h.classes[providerPackage+"AbstractDrbg$SeederHolder"] != 0
	nativeSource := h.classes[providerPackage+"NativePRNG$RandomIO"]
	hasGeneratedSeed := h.classes[providerPackage+"SeedGenerator"] != 0 || h.hasMethodCounters(nativeSource, "implGenerateSeed")
	if hasSeeder || hasGeneratedSeed || slices.Max(mixers) != 0 {
		h.ReportHazard("the app used SecureRandom or UUID.randomUUID before the snapshot")
	} else if !h.hasMethodCounters(h.classes["java/util/HashMap"], "put") { // which every JVM calls at its start
		h.ReportHazard("its use of random values is unknown; run it without -Xint")
	}
}

// findOrdinaryGeneratorUse is findEntropyUse for the generators of java.util, including those that are garbage.
func (h *heap) findOrdinaryGeneratorUse() {
	for _, generator := range [][2]string{
		{"java/util/Random", "next"}, // also behind Math.random and Collections.shuffle
		{"java/util/SplittableRandom", "nextSeed"},
		{"java/util/concurrent/ThreadLocalRandom", "nextSeed"},
	} {
		if h.hasMethodCounters(h.classes[generator[0]], generator[1]) {
			h.ReportHazard("the app used a %s before the snapshot", generator[0])
		}
	}
}

func (h *heap) listUncoveredGeneratorClasses() (classes []uint64) {
	isGeneratorType := map[uint64]bool{}
	for class := range h.isClass {
		isGeneratorType[class] = generatorType.MatchString(h.readClassName(class))
	}
	for class := range h.isClass {
		if slices.ContainsFunc(h.listSupertypes(class), func(supertype uint64) bool { return isGeneratorType[supertype] }) &&
			!coveredGenerator.MatchString(h.readClassName(class)) {
			classes = append(classes, class)
		}
	}
	return classes
}
