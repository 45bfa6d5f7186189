package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var isRandomOnly = flag.Bool("random-only", false, "TestChecksCatchMutations: search 20,000 random schedules for every bug, in place of its script")

// A mutation adds one bug to a production file. The compiler's -overlay flag
// substitutes the changed copy, so production code needs no test switch.
type mutation struct {
	name, file, original, replacement string
	// expected matches the Kind of the violation.
	expected Kind
	// script names the test that catches a bug too rare for the default number of random schedules.
	script string
}

const suspensionSchedules = "TestRandomSchedulesWithSuspension"

var mutations = []mutation{
	{
		name: "gate admits one request above its grant", expected: OverAdmission, file: "host/core/gate/admission.go",
		original: "switch {\n\tcase activity.openCount < service.grant.Slots:", replacement: "switch {\n\tcase activity.openCount <= service.grant.Slots:",
	},
	{
		name: "aborted request keeps its lease", expected: Leak, file: "host/core/gate/admission.go",
		original: "if lease == nil {", replacement: "if lease == nil || outcome == Aborted && lease.instance != nil {",
	},
	{
		name: "exit of an instance rejects its delivered requests", expected: Replay, file: "host/core/gate/instance.go",
		original: "delete(g.instances, id)", replacement: "delete(g.instances, id); g.rejectAll(&instance.leases, 7 /* Unavailable */, now)",
	},
	{
		name: "pushed record is acknowledged before it is applied", expected: StaleRevision + "|" + OverAdmission, file: "host/core/escrow/escrow.go",
		original: "for _, record := range update.Services {", replacement: "for _, record := range update.Services { if update.Layout.Count == 0 { continue }",
	},
	{
		name: "reaper ignores the lease count", expected: CutStream, file: "host/core/gate/instance.go",
		original: "return instance.leases.length == 0 && ", replacement: "return ",
	},
	{
		name: "gate ignores the admission lease", expected: FencingBreach, file: "host/core/gate/gate.go",
		original: "now < g.admissionDeadline", replacement: "0 < g.admissionDeadline",
	},
	{
		name: "every waiter starts a restore", expected: ExcessRestore, file: "host/core/gate/restore.go",
		original: "return p.waiters.length > counts.restoring*concurrency &&", replacement: "return p.waiters.length > counts.restoring || false &&",
	},
	{
		name: "new home does not wait for its holders", expected: OverAdmission, file: "host/core/escrow/link.go",
		original: "isBounded: !isTakeover", replacement: "isBounded: true",
	},
	{
		name: "fenced host is charged nothing", expected: OverAdmission, file: "host/core/escrow/link.go",
		original: "case l.host.State == Dead:", replacement: "case l.host.State >= Fenced:",
	},
	{
		name: "grant in flight is not charged", expected: OverAdmission, file: "host/core/escrow/account.go",
		original: "charge = max(charge, a.grant.Slots)", replacement: "",
	},
	{
		name: "superseded grant is applied again", expected: OverAdmission, file: "host/core/escrow/holder.go",
		original: "grant.Sequence > service.appliedSequence", replacement: "grant.Sequence != service.appliedSequence",
	},
	{
		name: "holder accepts grants of an old ballot", expected: OverAdmission, file: "host/core/escrow/holder.go",
		original: "if message.Ballot != s.promise {", replacement: "if false {", script: "TestOldHomeCannotGrantAfterTakeover",
	},
	{
		name: "holder accepts grants to its previous incarnation", expected: OverAdmission, file: "host/core/escrow/holder.go",
		original: "message.HolderIncarnation != s.escrow.incarnation || ", replacement: "", script: "TestRestartedHolderIgnoresOldGrants",
	},
	{
		name: "lower cap leaves older grants valid", expected: OverAdmission, file: "host/core/gate/service.go",
		original: "record.CapVersion != service.Record.CapVersion", replacement: "false",
	},
	{
		name: "holder with open requests is removed", expected: OverAdmission, file: "host/core/escrow/holder_list.go",
		original: "account.computeCharge(key) > 0", replacement: "account.computeCharge(key) > 0 && l.host.isAvailable()",
	},
	{
		name: "home refuses after one round without proof of saturation", expected: FalseRefusal, file: "host/core/escrow/round.go",
		original: "demand > max(s.Record.Cap, rounds.startCap)", replacement: "demand+int(s.shard.escrow.gate.SampleDemand(&s.Service, now).MinimumDemand) >= 0",
		script: "TestClientsThatMoveBetweenHostsAtTheCapAreNotRefused",
	},
	{
		name: "report from before the last grant is accepted", expected: OverAdmission, file: "host/core/escrow/account.go",
		original:    "if sequence <= account.reportSequence || report.GrantSequence < account.grant.Sequence {",
		replacement: "if report.GrantSequence = account.grant.Sequence; false {",
	},
	{
		name: "slots of a fenced holder are recovered", expected: OverAdmission, file: "host/core/escrow/link.go",
		original: "isInventory && !l.isBounded", replacement: "isInventory", script: "TestNewHomeDoesNotRecoverSlotsOfFencedHolder",
	},
	{
		name: "holder accepts slots before it has loaded the shard record", expected: StaleRevision + "|" + OverAdmission, file: "host/core/escrow/holder.go",
		original: "s.record.Version < message.ShardVersion", replacement: "false", script: "TestHolderThatMissedItsRemovalServesNoOldRevision",
	},
	{
		name: "holder gets slots while its removal is in flight", expected: StaleRevision + "|" + OverAdmission, file: "host/core/escrow/link.go",
		original: "l.isCollected && l.scope.contains(key)", replacement: "l.isCollected", script: "TestHolderGetsNoSlotsWhileItsRemovalMayCommit",
	},
	{
		name: "holder gets slots of a further service under an old shard record", expected: StaleRevision, file: "host/core/escrow/link.go",
		original: "= listed, record.Version", replacement: "= listed, 0", script: "TestHolderThatMissedADeployOfAnotherServiceServesNoOldRevision",
	},
	{
		name: "holder that rejoins applies an old grant", expected: OverAdmission, file: "host/core/escrow/escrow.go",
		original: ", appliedSequence: shard.sequenceFloor", replacement: "", script: "TestRejoinedHolderIgnoresOldGrants",
	},
	{
		name: "holder reports that a service does not exist", expected: StaleRevision, file: "host/core/escrow/service.go",
		original: "return s.shard.isHome }", replacement: "return true }", script: "TestHolderThatMissedItsRemovalDeniesNoService",
	},
	{
		name: "split leaves the services in their old shard", expected: OverAdmission + "|" + FalseRefusal, file: "host/core/escrow/split.go",
		original: "e.getOrCreateShard(layout.FindShard(service.Record.Key))", replacement: "source",
	},
	{
		name: "fencing ignores clock drift", expected: FencingBreach, file: "membership/timing.go",
		original: "return duration + duration/8", replacement: "return duration", script: "TestFencingToleratesClockDrift",
	},
	{
		name: "home resumes without an answer", expected: StaleResume, file: "host/core/suspension/proof.go", script: suspensionSchedules,
		original: "return required.confirmedQueryID != query.id", replacement: "return required.confirmedQueryID != query.id && query.sentCount < 2",
	},
	{
		name: "home ignores the mark in an answer", expected: StaleResume, file: "host/core/suspension/proof.go", script: suspensionSchedules,
		original: "case answer.RunMark > required.baseline:", replacement: "case false:",
	},
	{
		name: "running instance has no mark", expected: StaleResume, file: "host/core/suspension/run_marks.go", script: suspensionSchedules,
		original: "row != nil && len(row.instances) > 0", replacement: "row != nil && false",
	},
	{
		name: "crashed host counts as one that ran nothing", expected: StaleResume, file: "host/core/suspension/proof.go",
		original: "case required.processID != host.finalProcessID:", replacement: "case false:", script: "TestHomeMissesNoRunOfAHostThatHasExited",
	},
	{
		name: "home ignores the final marks", expected: StaleResume, file: "host/core/suspension/proof.go",
		original: "case host.finalMarks[row.key] > required.baseline:", replacement: "case false:", script: "TestHomeMissesNoRunOfAHostThatHasExited",
	},
	{
		name: "home accepts the answer of a later process", expected: StaleResume, file: "host/core/suspension/proof.go",
		original: " || answer.ProcessID != required.processID", replacement: "", script: "TestHomeMissesNoRunOfAHostThatHasExited",
	},
	{
		name: "home accepts the answer to an earlier query", expected: StaleResume, file: "host/core/suspension/proof.go",
		original: " || answer.StartSequence != query.id", replacement: "", script: "TestHomeAcceptsNoAnswerToAnEarlierQuery",
	},
	{
		name: "home ignores a later ballot", expected: StaleResume, file: "host/core/suspension/proof.go",
		original: "case answer.Ballot.IsAfter(p.promise.Ballot):", replacement: "case false:", script: "TestHomeWithAStalledFeedMissesNoRunUnderALaterHome",
	},
	{
		name: "instance is saved beside the shutdown of another", expected: StaleResume, file: "host/core/suspension/instance.go", script: suspensionSchedules,
		original: "case len(row.instances) == 1:", replacement: "case true:",
	},
	{
		name: "wake leaves the resumed instance to the next one", expected: ImageReuse, file: "host/core/suspension/start.go", script: suspensionSchedules,
		original: "retained.state, retained.waker = resuming, s", replacement: "retained.waker = s; defer func() { row.retained = retained }()",
	},
	{
		name: "stop deletes the image without a resume", expected: MissingSignal, file: "host/core/suspension/instance.go", script: suspensionSchedules,
		original: "row.state.stops.enqueue(i, now)", replacement: "i.discard(cause)",
	},
	{
		name: "drain keeps suspended instances", expected: MissingSignal, file: "host/core/suspension/instance.go", script: suspensionSchedules,
		original: "case state.isDraining:", replacement: "case false:",
	},
	{
		name: "home learns no run clock", expected: NeedlessBoot, file: "host/core/suspension/peers.go", script: suspensionSchedules,
		original: "p.runClock = max(p.runClock, message.RunClock)", replacement: "",
	},
}

func writeOverlay(t *testing.T, mutation mutation) (overlayPath string) {
	sourcePath, err := filepath.Abs(filepath.Join("../../internal", mutation.file))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), mutation.original), "%s must contain %q exactly once; update the mutation", mutation.file, mutation.original)
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), mutation.original, mutation.replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func TestChecksCatchMutations(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the simulator once for each mutation")
	}
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			selection := []string{"-run", "^TestRandomSchedules$"}
			if *isRandomOnly {
				selection = []string{"-run", "^TestRandomSchedules", "-schedules", "20000"}
			} else if mutation.script != "" {
				selection[1] = "^" + mutation.script + "$"
			}
			// With one worker, the first violation is that of the lowest seed.
			arguments := append([]string{"test", "-vet=off", "-overlay", writeOverlay(t, mutation), ".", "-cpu", "1"}, selection...)
			output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			require.Error(t, err, "the simulator missed the bug")
			finding := regexp.MustCompile(`(` + string(mutation.expected) + `) with seed \d+`).Find(output)
			require.NotEmpty(t, finding, "expected %s, got:\n%s", mutation.expected, output)
			t.Logf("%s", finding)
		})
	}
}
