package promise

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/bench/history"
)

const maxExamplesPerRule = 5

// Rule names one way to violate a promise. It starts with the promise's number.
type Rule string

// The rules.
const (
	Replay             Rule = "1: request delivered more than once"
	WrongDelivery      Rule = "1: result contradicts what the app received"
	InvalidError       Rule = "1: platform error with wrong status or headers"
	MissingResult      Rule = "1: no result from a working router"
	UnexplainedError   Rule = "1: platform error that no fault explains"
	NoProgress         Rule = "1: too few requests answered"
	RepeatedResume     Rule = "1: image resumed more than once"
	StaleResume        Rule = "1: instance resumed after another host had served"
	CorruptConnection  Rule = "2: byte of an outbound connection lost or repeated"
	LostJob            Rule = "2: job lost without a failure of its host"
	LostShutdown       Rule = "2: instance ended without SIGTERM or a failure of its host"
	CutStream          Rule = "2: stream cut without a failure on its path"
	WrongResponse      Rule = "2: wrong or silently truncated response"
	StaleRevision      Rule = "3: new connection reached a superseded revision"
	WrongRevision      Rule = "3: revision lost, reused or not deployed"
	ChangedRevision    Rule = "3: connection changed its revision"
	FailedDeploy       Rule = "3: deploy failed without a fault"
	SharedBoot         Rule = "3: instances in boot mode share a boot"
	BlockingLock       Rule = "3: lock of an idle instance blocked another"
	OverAdmission      Rule = "4: open requests above the cap"
	RefusalBelowCap    Rule = "4: refusal below the cap"
	LateFailover       Rule = "4: refusal after the failover time"
	UnreleasedInstance Rule = "5: instance of an idle service"
	UnreleasedLease    Rule = "5: lease without a client"
	UnreleasedResource Rule = "5: socket, image, mount or process without an owner"
)

// Report is the verdict on a run.
type Report struct {
	// ViolationCounts is empty if every promise was kept.
	ViolationCounts map[Rule]int
	// Counts says how much evidence of each kind was checked.
	Counts   map[string]int
	examples map[Rule][]string
	// serviceCounts divides ViolationCounts by service.
	serviceCounts map[Rule]map[string]int
}

// Keys of Report.Counts. The others are "outcome " and an outcome or error code.
const (
	CountDeliveries          = "requests seen by the app"
	CountDeploys             = "acknowledged deploys"
	CountRequestsAfterDeploy = "responses on connections opened after a deploy"
	CountServicesAtCap       = "services seen at their cap"
	CountProcesses           = "instances in process samples"
	CountResumes             = "resumes of apps that connect during their boot"
	CountOtherResumes        = "resumes of other apps"
	CountJobs                = "acknowledged jobs"
	CountUnsettledMachines   = "machines with instances in their last sample"
)

func newReport() *Report {
	counts := map[string]int{CountDeliveries: 0, CountDeploys: 0, CountServicesAtCap: 0, CountProcesses: 0}
	return &Report{ViolationCounts: map[Rule]int{}, Counts: counts, examples: map[Rule][]string{}, serviceCounts: map[Rule]map[string]int{}}
}

// addViolation takes the operation that shows the violation, or nil.
func (r *Report) addViolation(rule Rule, record *history.Record, format string, arguments ...any) {
	if record != nil {
		if r.serviceCounts[rule] == nil {
			r.serviceCounts[rule] = map[string]int{}
		}
		r.serviceCounts[rule][record.Service]++
	}
	if r.ViolationCounts[rule]++; r.ViolationCounts[rule] > maxExamplesPerRule {
		return
	}
	example := fmt.Sprintf(format, arguments...)
	if record != nil {
		text, _ := json.Marshal(record)
		example = fmt.Sprintf("%s to %s: %s: %s", formatTime(record.StartTime), formatTime(record.EndTime), example, text)
	}
	r.examples[rule] = append(r.examples[rule], example)
}

func formatTime(unixNanoseconds int64) string {
	return time.Unix(0, unixNanoseconds).Format("15:04:05.000000")
}

// String returns the counts, and the most affected services and first examples of each violated rule.
func (r *Report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%9d  %s\n", r.Counts[name], name)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(&text, "%9d  VIOLATIONS of promise %s\n", r.ViolationCounts[rule], rule)
		counts := r.serviceCounts[rule]
		services := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
		for _, service := range services[:min(len(services), maxExamplesPerRule)] {
			fmt.Fprintf(&text, "%11s%d in service %s\n", "", counts[service], service)
		}
		for _, example := range r.examples[rule] {
			fmt.Fprintf(&text, "%11s%s\n", "", example)
		}
	}
	if len(r.ViolationCounts) == 0 {
		text.WriteString("no violation\n")
	}
	return text.String()
}
