package promise

import (
	"cmp"
	"slices"
	"sort"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/internal/model/naming"
)

// retainedRevisionCount is the documented number of latest revisions that a service keeps.
const retainedRevisionCount = 10

// acknowledgement holds the highest revision that had been acknowledged by a time.
type acknowledgement struct {
	time     int64
	revision naming.Revision
}

// parseRevision returns zero, which is below every revision, for a malformed one.
func parseRevision(record *history.Record) naming.Revision {
	revision, _ := naming.ParseRevision(record.Revision)
	return revision
}

// findAcknowledgement returns the last of acknowledgements that certainly precedes time.
func (c *checker) findAcknowledgement(acknowledgements []acknowledgement, time int64) acknowledgement {
	count := sort.Search(len(acknowledgements), func(index int) bool { return acknowledgements[index].time+int64(c.ClockSkew) >= time })
	if count == 0 {
		return acknowledgement{}
	}
	return acknowledgements[count-1]
}

// checkDeploys checks promise 3. It allows no delay after the acknowledgement.
func (c *checker) checkDeploys(service *service) {
	versionsByRevision, revisionsByVersion := map[string]string{}, map[string]string{}
	checkIdentity := func(record *history.Record) {
		version, revision := cmp.Or(versionsByRevision[record.Revision], record.AppVersion), cmp.Or(revisionsByVersion[record.AppVersion], record.Revision)
		versionsByRevision[record.Revision], revisionsByVersion[record.AppVersion] = version, revision
		if version != record.AppVersion || revision != record.Revision || parseRevision(record) == 0 {
			c.report.addViolation(WrongRevision, record, "revision %q is app version %q, and app version %q is revision %q", record.Revision, version, record.AppVersion, revision)
		}
	}

	var acknowledgements []acknowledgement
	var highestRevision naming.Revision
	slices.SortFunc(service.deploys, func(a, b *history.Record) int { return cmp.Compare(a.EndTime, b.EndTime) })
	for _, deploy := range service.deploys {
		if deploy.HasFailed() {
			c.report.Counts["failed deploys"]++
			if !c.hasFault(deploy.StartTime, deploy.EndTime, RecoveryTime, func(*Fault) bool { return true }) {
				c.report.addViolation(FailedDeploy, deploy, "%s", deploy.Error)
			}
			continue
		}
		c.report.Counts[CountDeploys]++
		checkIdentity(deploy)
		if previous := c.findAcknowledgement(acknowledgements, deploy.StartTime); parseRevision(deploy) <= previous.revision {
			c.report.addViolation(WrongRevision, deploy, "%s had been acknowledged by %s", previous.revision, formatTime(previous.time))
		}
		highestRevision = max(highestRevision, parseRevision(deploy))
		acknowledgements = append(acknowledgements, acknowledgement{deploy.EndTime, highestRevision})
	}

	revisionsByConnection := map[string]string{}
	for _, r := range service.requests {
		if !r.hasAppResponse() {
			continue
		}
		checkIdentity(r.Record)
		if required := c.findAcknowledgement(acknowledgements, r.ConnectTime); parseRevision(r.Record) < required.revision {
			c.report.addViolation(StaleRevision, r.Record, "%s had been acknowledged by %s", required.revision, formatTime(required.time))
		} else if required.revision != 0 {
			c.report.Counts[CountRequestsAfterDeploy]++
		}
		if pinned, isPinned := revisionsByConnection[r.Connection]; isPinned && pinned != r.Revision && !c.mayHaveRepinned(service, acknowledgements, pinned, r.Record) {
			c.report.addViolation(ChangedRevision, r.Record, "the connection also reached %s", pinned)
		}
		revisionsByConnection[r.Connection] = r.Revision
	}
}

// mayHaveRepinned reports whether request reached the current revision after enough deploys to remove the revision pinned.
func (c *checker) mayHaveRepinned(service *service, acknowledgements []acknowledgement, pinned string, request *history.Record) bool {
	pinnedRevision, _ := naming.ParseRevision(pinned) // checkDeploys reports a malformed one.
	latestRevision := parseRevision(request)
	for _, deploy := range service.deploys {
		if deploy.StartTime <= request.FirstByteTime+int64(c.ClockSkew) {
			latestRevision = max(latestRevision, parseRevision(deploy))
		}
	}
	requiredRevision := max(pinnedRevision+1, c.findAcknowledgement(acknowledgements, request.StartTime).revision)
	return parseRevision(request) >= requiredRevision && latestRevision >= pinnedRevision+retainedRevisionCount
}

// checkBoots requires that no fault makes a service in boot mode run a clone.
func (c *checker) checkBoots(service *service) {
	instancesByBoot := map[string]string{}
	for _, r := range service.requests {
		if service.startMode != "boot" || r.BootID == "" {
			continue
		}
		if other := cmp.Or(instancesByBoot[r.BootID], r.Instance); other != r.Instance {
			c.report.addViolation(SharedBoot, r.Record, "instance %s has the same boot ID", other)
		}
		instancesByBoot[r.BootID] = r.Instance
	}
}
