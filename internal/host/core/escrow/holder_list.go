package escrow

import (
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
)

// holderUpdateInterval is the delay before a HolderUpdate without a visible result is repeated.
const holderUpdateInterval = 500 * time.Millisecond

// addHolders asks the store to list up to hostCount hosts on further machines. The
// search starts at a hash of the service key and the shard version, so that hot
// services choose different hosts and an evicted host is not chosen again.
func (s *shard) addHolders(hostCount int, key string, now time.Duration) {
	escrow := s.escrow
	hostCount = min(hostCount, 2*escrow.config.MaxSpreadHosts-len(s.links))
	if hostCount <= 0 || now < s.nextHolderUpdateAt {
		return
	}
	isMachineListed := map[string]bool{escrow.hosts[escrow.name].Machine: true}
	for _, link := range s.links {
		isMachineListed[link.host.Machine] = isMachineListed[link.host.Machine] || link.host.isAvailable()
	}
	var names []string
	start := int(xxhash.Sum64String(key+"@"+strconv.FormatInt(s.record.Version, 10)) >> 33)
	for i := 0; i < len(escrow.hostList) && len(names) < hostCount; i++ {
		host := escrow.hostList[(start+i)%len(escrow.hostList)]
		if host.isAvailable() && !isMachineListed[host.Machine] {
			isMachineListed[host.Machine] = true
			names = append(names, host.Name)
		}
	}
	s.sendHolderUpdate(HolderUpdate{Add: names, SpreadingService: key}, now)
}

// removeUnusedHolders asks the store to remove the holders that are charged no slot.
func (s *shard) removeUnusedHolders(now time.Duration) {
	if len(s.record.Holders) == 0 {
		return
	}
	s.escrow.timers.ScheduleBy(&s.timer, now+holderUpdateInterval)
	if now < s.nextHolderUpdateAt {
		return
	}
	var names []string
	for _, link := range s.links {
		name := link.host.Name
		isRetained := link.host.isAvailable() && link.removalVersion == 0 && now < link.lastUsedAt+s.escrow.config.ShrinkDelay
		if isRetained || !link.isBounded || !slices.Contains(s.record.Holders, name) || slices.Contains(s.record.Replicas, name) {
			continue
		}
		isCharged := slices.ContainsFunc(s.services, func(service *service) bool {
			account := service.ledger.findAccount(link)
			return account != nil && account.computeCharge(service.Record.Key) > 0
		})
		if !isCharged {
			link.removalVersion = s.record.Version
			names = append(names, name)
		}
	}
	s.sendHolderUpdate(HolderUpdate{Remove: names}, now)
}

func (s *shard) sendHolderUpdate(update HolderUpdate, now time.Duration) {
	if len(update.Add)+len(update.Remove) == 0 {
		return
	}
	s.nextHolderUpdateAt = now + holderUpdateInterval
	update.Shard, update.ShardVersion, update.Incarnation = s.record.Index, s.record.Version, s.escrow.incarnation
	s.escrow.actions.HolderUpdates = append(s.escrow.actions.HolderUpdates, update)
}
