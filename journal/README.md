# Journal

Each entry records one design decision or run: the problem, the options with their numbers, and what failed. An entry describes the code
at its time, so a later one can replace it, and packages may have moved. The [manual](../README.md#documentation) describes the present.

## Requests and routers

- 030 [Multiplexed sessions against pooled connections](030-multiplexed-sessions.md)
- 031 [Telling a dead router from a slow one](031-session-failure-detection.md)
- 032 [Reusing app connections without replay](032-app-connection-reuse.md)
- 033 [How an event loop waits](033-event-loop-wake-ups.md)
- 034 [Packing load onto few event loops](034-loop-packing.md)
- 040 [An own HTTP/1 parser](040-http1-parser.md)
- 041 [When request bytes are sent, and how a request fails over](041-admission-and-failover.md)
- 042 [Closing client connections](042-closing-client-connections.md)
- 043 [Certificates for custom domains](043-certificates.md)
- 044 [Router CPU and memory](044-router-cpu-and-memory.md)
- 110 [Slow HTTP/2 heads, and what tests of ACME renewal found](110-slow-http2-heads-and-acme-back-off.md)
- 161 [Refusals beside a loop with room, and a loop too many](161-loop-balancing.md)
- 162 [Packets on quiet sessions](162-packets-on-quiet-sessions.md)
- 171 [HTTP/2 on the event loop](171-http2-on-the-event-loop.md)
- 172 [Memory of an idle TLS connection](172-tls-record-layer.md)
- 173 [One router from 1 to 8 cores](173-router-scaling.md)
- 191 [Bounds in HTTP/2 and the TLS record layer](191-http2-and-tls-bounds.md)
- 260 [A lease leaked by a TLS disconnect, and a deadline that fired early](260-tls-disconnects-and-early-deadline.md)
- 261 [The first page load after a deploy](261-page-load-after-a-deploy.md)
- 262 [gRPC status and GOAWAY](262-grpc-status-and-goaway.md)
- 263 [Idle connections and stalled uploads](263-router-limits-by-project.md)
- 270 [Reusing only connections that the app cannot close unread](270-safe-connection-reuse.md)
- 271 [One stream for each h2c connection, on the event loop](271-one-stream-per-h2c-connection.md)
- 272 [Uploads that continue after the response](272-uploads-after-the-response.md)
- 273 [Seeing the crash of a worker that is reaped at once](273-crashes-of-forked-workers.md)
- 331 [When a router is ready](331-router-readiness.md)
- 332 [Uploads over a long round trip](332-upload-windows.md)
- 480 [CPU per warm request](480-cpu-per-warm-request.md)
- 481 [Reuse for busy apps with a keep-alive of 5 s](481-reuse-with-a-short-keep-alive.md)
- 483 [A second event loop, and four instances](483-net-utilization.md)
- 484 [A host had lost half of its peak throughput](484-admission-mutex.md)

## The cap and load control

- 001 [Where the lease count lives](001-lease-count-location.md)
- 050 [The cap escrow, and where it departs from the starting design](050-cap-escrow.md)
- 051 [The gate: a warm path without allocation, and restores that follow demand](051-gate.md)
- 052 [Spreading a hot service](052-spreading.md)
- 054 [Shedding heavy services from busy machines](054-shedding-by-cpu.md)
- 120 [An overloaded host](120-overload.md)
- 166 [Spreading on one-core machines](166-spreading-on-small-machines.md)
- 167 [Holding requests in the routers](167-throttling.md)
- 190 [Slow requests are no queue](190-slow-requests-are-no-queue.md)
- 192 [An overload that cut streams](192-overload-collapse.md)
- 193 [Spreads with many routers](193-spreads-with-many-routers.md)
- 197 [Light services beside a flood](197-flood-neighbors.md)
- 200 [An overload behind many routers](200-overload-with-many-routers.md)
- 201 [Finding the queue in an instance](201-queues-in-instances.md)
- 205 [Starting a spread on slow machines](205-starting-a-spread.md)
- 206 [Wide spreads at the cap and under faults](206-wide-spreads-under-faults.md)
- 224 [Refusals beside a flood](224-refusals-beside-a-flood.md)
- 274 [Instances that exit, never accept or deadlock](274-hung-instances.md)
- 320 [Rounds and shares in place of reserves and recalls](320-rounds-and-shares.md)
- 321 [Spreads in the shard record, and their deploys](321-spreads-in-the-shard-record.md)
- 322 [Sizing a spread by runnable time](322-sizing.md)
- 315 [Refusals beside unused slots](315-refusals-beside-unused-slots.md)
- 330 [One queue and one window in the router](330-router-policy.md)
- 340 [Telling that an instance is short of CPU](340-sampling-an-instance.md)
- 341 [Overload by distinct wakes](341-wake-queue.md)
- 342 [Load control on real machines](342-load-control-on-real-machines.md)
- 343 [Apps with a thread that never sleeps](343-background-threads.md)
- 344 [Cluster-wide overload](344-cluster-wide-overload.md)
- 345 [Fair wakes, readiness by hosts, and bounded bursts](345-wakes-readiness-and-bursts.md)
- 410 [Refusals behind foreign work](410-stalls-are-no-overload.md)
- 411 [A refusal at the cap waits for a delivery](411-refusals-wait-for-delivery.md)
- 412 [Long polls beside a thread that never sleeps](412-long-polls-beside-a-background-thread.md)
- 413 [Goodput of a cluster-wide overload](413-cluster-goodput.md)
- 414 [What each load control rule gains](414-ablation.md)
- 415 [A request that causes refusals and then loses its slot](415-slots-of-undelivered-requests.md)
- 416 [Load control has more code and fewer constants than the released one](416-size-of-load-control.md)

## Snapshots and wakes

- 002 [Why Cirrus has its own restore engine](002-own-restore-engine.md)
- 010 [The structure of the restore engine](010-restore-engine-structure.md)
- 011 [The memory guard](011-memory-guard.md)
- 012 [Mapped or copied restore](012-mapped-or-copied-restore.md)
- 013 [The wake roofline, and each step towards it](013-wake-roofline.md)
- 070 [What a host stores, and when it trusts it](070-what-a-host-stores.md)
- 071 [Snapshots that contain secrets](071-snapshots-with-secrets.md)
- 072 [The host's share of a wake](072-host-share-of-a-wake.md)
- 150 [Fast wakes without configured warm-up requests](150-default-warm-up.md)
- 151 [Between the engine's benchmark and the client](151-wake-timeline.md)
- 152 [Wake figures, and images that are not cached](152-wake-figures.md)
- 215 [A dormant service with its own image](215-dormant-memory.md)
- 216 [Wakes on a busy core](216-wakes-on-a-busy-core.md)
- 360 [Snapshots as encrypted chunks](360-page-files.md)
- 361 [A pager that dies, pauses or finds a damaged chunk](361-pager-failures.md)
- 362 [Which pages a wake loads](362-working-sets.md)
- 363 [Misses](363-misses.md)
- 364 [Why a resume was slower than a clone](364-resume-working-sets.md)
- 372 [Wakes on an unwell host](372-unwell-hosts.md)
- 373 [What runtimes do at a wake](373-runtime-work-at-a-wake.md)
- 374 [Wakes beside other work](374-wakes-beside-other-work.md)
- 400 [The CPU time of a wake and its release](400-cpu-of-a-cycle.md)
- 401 [What delays wakes and event loops under load](401-contention.md)
- 375 [A JVM that looks idle in the middle of a timer task](375-safepoints-and-the-hold.md)
- 376 [Where a Java wake goes](376-where-a-java-wake-goes.md)
- 377 [Costly first requests that did not select suspension](377-costly-first-requests.md)
- 450 [The cost of one wake](450-cost-of-one-wake.md)
- 451 [An exact record of the pages that a resume accesses](451-tracking-accesses.md)
- 452 [What misses cost](452-cost-of-misses.md)
- 453 [The timer task in each Java wake](453-java-timer-task.md)
- 454 [Fewer FUSE readers, and less prefetching without idle CPUs](454-fuse-readers.md)
- 460 [What the slowest wakes wait for](460-slowest-wakes.md)
- 461 [The priority of wakes](461-priority-of-wakes.md)
- 462 [Each wake target, measured](462-wake-targets.md)

## Start modes, cloning and suspension

- 100 [Reseeding by memory patches](100-reseeding.md)
- 141 [A second reading of reseeding](141-second-reading-of-reseeding.md)
- 290 [Two start modes](290-start-modes.md)
- 291 [When a boot has ended](291-end-of-a-boot.md)
- 292 [Which deploys boot, and who rebuilds](292-sharing-and-rebuilding-snapshots.md)
- 300 [Time asleep counts](300-time-asleep.md)
- 301 [CPU time continues from the checkpoint](301-cpu-time.md)
- 302 [Clone only what is known to be safe](302-clone-only-what-is-known.md)
- 303 [Kernel state is restored exactly, or selects boot](303-kernel-state.md)
- 370 [Crashing workers, and more generators](370-crashing-workers-and-more-generators.md)
- 371 [A sharing redeploy notices system files](371-system-files-and-shared-snapshots.md)
- 380 [A checkpoint that the app survives](380-abortable-checkpoint.md)
- 381 [What each generation writes](381-generations.md)
- 382 [Clone, boot or resume](382-clone-boot-or-resume.md)
- 383 [The trial of a long sleep for apps that boot](383-sleep-trial-for-booted-apps.md)
- 384 [Wakes that boot, and resumes of Bun and Rust](384-share-of-boots.md)
- 390 [Trying start modes and limits with real apps](390-acceptance-with-real-apps.md)
- 395 [A controller that could not find the leader](395-finding-the-leader.md)
- 430 [A sleep trial that sees the wall clock and later timers](430-complete-sleep-trial.md)
- 431 [Boots whose end the deploy cannot see](431-boots-that-the-deploy-cannot-see.md)
- 432 [Rust extensions, and CPU time in /proc](432-rust-extensions.md)
- 433 [Readers of /proc/PID/stat](433-readers-of-proc-stat.md)
- 434 [Three gaps in the trial of a long sleep](434-trial-gaps.md)
- 435 [Restores and suspension with apps that nothing was tuned to](435-independent-check.md)
- 440 [The locks of a partitioned or paused home](440-locks-in-a-partition.md)
- 441 [What made a suspended app boot without a fault](441-causes-of-boots.md)
- 442 [Keeping unchanged pages where they are](442-intermediate-bases.md)
- 443 [Clone, boot or resume, and the targets of suspension](443-when-to-suspend.md)

## Sandboxes

- 020 [Recycled slots, disposable sandboxes](020-sandbox-slots.md)
- 021 [Outbound traffic through a transparent proxy](021-outbound-traffic.md)
- 022 [Why the standard mix collapsed](022-sandboxes-under-load.md)
- 023 [Wake throughput and bursts](023-wake-throughput.md)
- 155 [Bursts, and pacing the pool](155-bursts-and-pool-pacing.md)
- 156 [Why sustained wakes stop near 2,500 a second](156-mount-lock.md)
- 280 [The app's user, and the machine that it sees](280-app-user-and-machine-size.md)
- 281 [SIGTERM under wrappers](281-shutdown-under-wrappers.md)
- 282 [An outbound connect that can fail, and the egress policy](282-outbound-connect.md)
- 283 [Limits for each project on a host](283-project-limits-on-hosts.md)

## Membership and placement

- 060 [Witnesses keep nothing on disk](060-witnesses-without-disk.md)
- 061 [When a name, and its slots, pass to someone else](061-registration-and-slot-release.md)
- 062 [Placement is a pure function of the stored placement](062-placement.md)
- 165 [A power loss, and then a zone partition](165-two-faults-at-peak.md)
- 210 [The death delay across changes of leader](210-death-delay-across-leaders.md)
- 231 [Telling a clone from a restart](231-clones.md)
- 350 [Splitting shards](350-splitting-shards.md)
- 351 [A budget for copies, host weights, and tombstones](351-copy-budget-weights-and-tombstones.md)

## The store and artifacts

- 081 [Keeping an old or empty disk from voting](081-old-and-empty-disks.md)
- 082 [The mirror, the feed and the speed of the control plane](082-feed.md)
- 083 [Artifact format and garbage collection](083-artifacts.md)
- 179 [The tail from commit to acknowledgement](179-commit-to-acknowledgement.md)
- 211 [An encoded mirror, and the restart of a controller](211-encoded-mirror.md)
- 230 [A quorum of old disks](230-quorum-of-old-disks.md)
- 232 [Nodes that outlive their controllers](232-restore-and-running-nodes.md)
- 240 [Checksums for the controllers' database](240-database-checksums.md)
- 241 [Verifying extracted files and credentials](241-extracted-files-and-credentials.md)
- 242 [Artifact copies and unhealthy nodes](242-artifact-copies-and-node-health.md)
- 352 [The store with ten revisions for each service](352-store-size.md)
- 316 [A controller exited on the disk of a replaced member](316-disk-of-a-replaced-member.md)
- 420 [Deploy throughput, blob reads and the controller's restart](420-deploy-throughput.md)

## Deploys, the API and tenancy

- 080 [A deploy without a pending-push marker](080-deploy-protocol.md)
- 112 [The time of a redeploy](112-redeploy-time.md)
- 140 [Real modification times](140-real-modification-times.md)
- 175 [Failover for a client that has one URL](175-api-failover.md)
- 176 [Listing and the console at 200,000 services](176-listing-and-console-at-scale.md)
- 177 [The start of a command](177-command-start.md)
- 178 [Safe defaults for backups and custom domains](178-backup-keys-and-domain-grants.md)
- 250 [The gate decides custom domains and previews](250-gate-decides-domains-and-previews.md)
- 251 [State belongs to an identity, not to a name](251-identities.md)
- 252 [What a deploy inherits](252-secrets-and-file-keys.md)
- 253 [What an upload contains](253-upload-filter.md)

## Checking the promises

- 053 [The simulator, and how we know that it can fail](053-simulator.md)
- 090 [A checker that is sound without trusting the platform](090-promise-checker.md)
- 091 [What the fault suite found](091-fault-suite-findings.md)
- 111 [Failure scenarios as end-to-end tests](111-failure-scenarios.md)
- 194 [Independent check of the promises](194-independent-check.md)
- 220 [Which fault explains a refusal](220-which-fault-explains-a-refusal.md)
- 221 [Cap changes and traffic splits under faults](221-cap-changes-under-faults.md)
- 222 [The first release's figures under faults](222-fault-figures.md)
- 223 [A review of the changes since `f1c3041`, and the upgrade from it](223-review-and-upgrade.md)
- 310 [Real clients and storage faults in the fault suite](310-fault-suite-clients-and-disks.md)
- 313 [Suspension and the pager in the fault suite](313-fault-suite-suspension.md)
- 314 [A cloned controller lost two acknowledged deploys](314-clone-with-initial-cluster.md)
- 317 [Violations under CPU starvation](317-violations-under-cpu-starvation.md)
- 470 [The suite on two cores, without root, and under contention](470-the-suite-on-two-cores.md)
- 471 [Races in finding a forked worker](471-races-in-finding-a-worker.md)
- 472 [A deploy held its app's lock](472-locks-of-a-build.md)
- 473 [One deadline, and no 502 for a short pause](473-holding-a-request.md)
- 474 [A slow restore must not cost an answer](474-slow-restores.md)
- 475 [Failovers between starved hosts](475-failover-between-starved-hosts.md)
- 476 [A review of changed tests](476-review-of-changed-tests.md)

## Benchmarks and past runs

- 003 [The baseline](003-baseline.md)
- 004 [The load generator](004-load-generator.md)
- 005 [The full load on separate machines](005-scale-runs.md)
- 006 [The two-hour soak](006-soak.md)
- 130 [Against the baseline](130-against-the-baseline.md)
- 160 [Latency in the standard mix](160-tail-latency.md)
- 170 [Making the comparison work for every peer](170-comparing-with-peers.md)
- 180 [The full load on 721 machines](180-721-machines.md)
- 181 [The first release's figures on many machines](181-cluster-figures.md)
- 195 [Against the baseline, at full length](195-against-the-baseline-at-full-length.md)
- 196 [Emulated slow machines](196-emulated-slow-machines.md)
- 198 [The first release's figures on one machine](198-single-machine-figures.md)
- 225 [Measuring wakes of real apps](225-real-mix.md)
- 227 [The real mix after the pager and suspension](227-real-mix-results.md)
- 228 [Concurrent deploys share one verification](228-shared-artifact-verification.md)
- 421 [Three rehearsals for 2,000 hosts](421-rehearsals.md)
- 422 [The full load on 2,016 hosts](422-full-load.md)
- 423 [Starved instances on hosts with many cores](423-starved-instances-on-large-hosts.md)
- 495 [Wakes of real apps against CRIU and a cold exec](495-wakes-against-criu.md)
- 496 [The two-hour soak with the pager and the new load control](496-soak.md)
- 424 [Overload on multi-core hosts](424-overload-on-multi-core-hosts.md)

## Code and tests

- 226 [One directory per role](226-package-layout.md)
- 482 [Splitting the forwarder](482-forwarder-packages.md)
- 485 [The router's shared code, and three terms](485-router-packages-and-terms.md)
- 490 [A shorter manual](490-shorter-manual.md)
