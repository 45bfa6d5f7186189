package escrow

import (
	"slices"
	"time"
)

// holderUpdateInterval is the delay before a HolderUpdate without a visible result is repeated.
const holderUpdateInterval = silenceTimeout

// updateRecord asks the store to list the current spreads and their hosts, and to remove the unused holders.
// A removal may commit at any time until the next record arrives, so it narrows the link's scope at once.
func (s *shard) updateRecord(now time.Duration) {
	escrow := s.escrow
	if now < s.nextHolderUpdateAt {
		escrow.timers.ScheduleBy(&s.timer, s.nextHolderUpdateAt)
		return
	}
	update := HolderUpdate{Shard: s.record.Index, ShardVersion: s.record.Version, Incarnation: escrow.incarnation}
	isInSpread := map[string]bool{}
	for _, service := range s.services {
		spread := Spread{Service: service.Record.Key, Holders: service.updateSpreadHolders(), ReadyHosts: service.listReadyHosts()}
		if len(spread.Holders)+len(spread.ReadyHosts) > 0 {
			update.Spreads = append(update.Spreads, spread)
		}
		for _, name := range spread.Holders {
			if !isInSpread[name] && !slices.Contains(s.record.Holders, name) {
				update.Add = append(update.Add, name)
			}
			isInSpread[name] = true
		}
	}
	for _, link := range s.links {
		name := link.host.Name
		if !isInSpread[name] && !s.isReplica(name) && link.isBounded && !slices.ContainsFunc(s.services, link.isUsedBy) {
			link.scope = scope{}
			update.Remove = append(update.Remove, name)
		}
	}
	hasChanged := len(update.Remove) > 0 || !slices.EqualFunc(update.Spreads, s.record.Spreads, Spread.isEqual)
	if hasChanged {
		s.nextHolderUpdateAt = now + holderUpdateInterval
		escrow.actions.HolderUpdates = append(escrow.actions.HolderUpdates, update)
	}
	if hasChanged || len(s.record.Holders) > 0 {
		escrow.timers.ScheduleBy(&s.timer, now+holderUpdateInterval)
	}
}

// updateSpreadHolders returns the value for Spread.Holders, and removes the service from the scope of each holder that it omits.
func (s *service) updateSpreadHolders() (names []string) {
	shard, key := s.shard, s.Record.Key
	storedNames := shard.record.findSpread(key).Holders
	for _, name := range storedNames {
		switch link := shard.findLink(name); {
		case link == nil:
		case !link.isBounded || link.isUsedBy(s):
			names = append(names, name)
		default:
			link.scope.keys = slices.DeleteFunc(link.scope.keys, func(listedKey string) bool { return listedKey == key })
		}
	}
	if s.ledger.rounds == nil {
		return names
	}
	for _, member := range s.ledger.rounds.members {
		name := member.host.Name
		// Listing a present or former replica would hide its slots of other services from their deploys.
		isUnrestricted := name == shard.escrow.name || shard.findLink(name) != nil && shard.record.findScope(name).isUnrestricted
		if !isUnrestricted && member.state != memberLeaving && !slices.Contains(storedNames, name) {
			names = append(names, name)
		}
	}
	return names
}

// isUsedBy reports whether the holder is charged a slot of service, or can get one as a member of its spread.
func (l *link) isUsedBy(service *service) bool {
	key, account := service.Record.Key, service.ledger.findAccount(l)
	if account != nil && account.computeCharge(key) > 0 {
		return true
	}
	return l.scope.contains(key) && service.findMember(l.host) != nil
}
