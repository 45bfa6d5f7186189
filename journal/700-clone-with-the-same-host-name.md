# 700: A cloned controller with the same host name lost deploys

**Found by** the tester who reproduced the journal's open problems. A copy of a paused leader's disk started on another machine with the same host name. The resumed original then acknowledged deploys that the majority did not have, or panicked.

**Cause.** A clone was recognized only by its advertised addresses, so both processes ran one Raft member. A heartbeat has no log check, so the original applied its own unreplicated entries.

**Fix.** Controllers remember the source IP addresses of each running member. A start from another address rejoins as a new member if the others have, or can elect, a leader. The table is only in memory: stored, it would block a cluster whose machines all get new addresses. Every start that resumes a member also raises a start count on its peers. They refuse the barrier call of a lower count, and the earlier process exits.

My first version never merged the start counts into the progress file; the second test showed that.

**Left.** A clone that peers see at the same address, or that starts without a majority of the others, still resumes the member. The start count stops the original's acknowledgements through peers that have it, but not its Raft traffic before its next poll. Rejoining after every reboot would close the first case, and take a voter away for a whole copy each time.

**Test.** `TestCloneWithSameHostNameAndAnotherIPAddressMustRejoin` and `TestControllerExitsWhenCloneHasResumedItsMember`. In the tester's script the clone rejoined as a new member in 6 of 6 attempts.

**Cost.** A controller whose IP address changes copies the store again. One file, `start-count-v1`, and optional fields.
