# Journal

Each entry records one design decision, run or bug: the problem, the options with their numbers, and what failed. An entry describes the code
at its time, so a later one can replace it, and packages may have moved. The [manual](../README.md#documentation) describes the present.
A name such as "the `clients` tester" is the role of a model that tested one part of the system independently of its authors.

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
- 1760 [Conditional request fields pass unchanged](1760-conditional-fields-pass-unchanged.md)
- 1761 [Each client keeps its app connection, and the kernel proves a resend safe](1761-app-connections-are-kept-with-proof.md)
- 1762 [A paused download is an open stream](1762-unsent-output-is-an-open-stream.md)
- 1763 [The test of a distant upload asserted a speed](1763-distant-upload-test-asserted-speed.md)
- 1780 [The router decided one thing in several places](1780-one-decision-per-connection.md)
- 1764 [An idle app connection is not free, and a close is not harmless](1764-idle-app-connections-are-not-free.md)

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
- 1740 [A restore delivers a peer's close before overdue timers](1740-a-restore-delivers-the-close-first.md)
- 1741 [The monotonic clock gained about 5 ms at each resume](1741-monotonic-clock-gained-at-each-resume.md)
- 1742 [Failing exits stay intercepted](1742-failing-exits-stay-intercepted.md)
- 1743 [Booted instances get a smaller seccomp filter](1743-booted-instances-get-a-smaller-filter.md)
- 1744 [Conversions keep MADV_DONTFORK and ignore mlockall](1744-conversions-keep-dontfork-and-ignore-mlockall.md)
- 1745 [A loss of process events disregards earlier exits](1745-lost-events-disregard-earlier-exits.md)
- 1746 [New threads of Go queue behind the guarded calls](1746-new-go-threads-queue-behind-guarded-calls.md)
- 1747 [A relative wait continues after a restore](1747-relative-waits-continue.md)
- 1748 [Periodic timers keep their unread expirations](1748-unread-timer-expirations.md)
- 1749 [The CPU time of children continues](1749-cpu-time-of-children.md)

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
- 1700 [Clone only on request](1700-single-use-images.md)
- 1701 [No guesses about sleeping and loading threads](1701-no-guesses-about-sleeping-threads.md)
- 1702 [Start further boots in parallel](1702-parallel-boots.md)
- 1720 [A resume needs a proof](1720-run-marks.md)
- 1721 [Suspension as a state machine](1721-suspension-state-machine.md)
- 1722 [One reservation rule for wakes and stops](1722-memory-reserved-until-the-exit.md)
- 1723 [A stall of the host lost idle instances](1723-host-stall-lost-idle-instances.md)
- 1724 [A restarted host gets its own homes back](1724-restarted-host-gets-its-own-homes.md)
- 1725 [Every idle app is suspended](1725-every-idle-app-is-suspended.md)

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
- 1800 [An image as the root of a sandbox](1800-image-as-the-root.md)
- 1801 [65,536 users for each sandbox](1801-users-of-a-sandbox.md)
- 1802 [The wake of an image](1802-image-wake-times.md)
- 1803 [Pseudoterminals, and the host's configuration files](1803-terminals-and-packaged-configuration.md)
- 1860 [Shutdown follows a container's rule](1860-shutdown-follows-a-container.md)
- 1861 [Outbound UDP](1861-outbound-udp.md)
- 1804 [What an image expects of a container](1804-container-conventions.md)

## Membership and placement

- 060 [Witnesses keep nothing on disk](060-witnesses-without-disk.md)
- 061 [When a name, and its slots, pass to someone else](061-registration-and-slot-release.md)
- 062 [Placement is a pure function of the stored placement](062-placement.md)
- 165 [A power loss, and then a zone partition](165-two-faults-at-peak.md)
- 210 [The death delay across changes of leader](210-death-delay-across-leaders.md)
- 231 [Telling a clone from a restart](231-clones.md)
- 350 [Splitting shards](350-splitting-shards.md)
- 351 [A budget for copies, host weights, and tombstones](351-copy-budget-weights-and-tombstones.md)
- 1781 [Silence was taken as proof](1781-silence-proves-nothing.md)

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
- 1785 [The collector deleted the artifact of a slow deploy](1785-collector-deleted-the-artifact-of-a-slow-deploy.md)
- 1820 [How an image is stored and merged](1820-image-format.md)
- 1821 [Records of layers, bases, and the upgrade to images](1821-image-records-and-bases.md)
- 1822 [The memory and time of a large image's deploy](1822-cost-of-large-images.md)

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
- 1782 [A usage report keeps its identity](1782-usage-reports-keep-their-identity.md)
- 1783 [An ambiguous secret needs its user's decision](1783-ambiguous-secrets-need-a-decision.md)
- 1784 [Assumptions about ACME, S3, PROXY and systemd](1784-outside-services.md)
- 1840 [Who counts a request, and where the counts live](1840-service-metrics.md)
- 1841 [The console's libraries](1841-console-libraries.md)
- 1842 [The event log](1842-event-log.md)
- 1843 [Secrets in the paths of requests](1843-secrets-in-paths.md)
- 1844 [Gaps in logs and metrics that a tester found](1844-gaps-in-logs-and-metrics.md)
- 1845 [Metrics at the designed size, simulated](1845-metrics-at-the-designed-size.md)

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
- 1703 [The default start mode in the fault suite](1703-default-mode-in-the-fault-suite.md)
- 1705 [Two streams reset without a fault](1705-two-streams-reset-without-a-fault.md)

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
- 1900 [Figures with resume by default, kept connections and request metrics](1900-figures-with-resume-by-default.md)

## Code and tests

- 226 [One directory per role](226-package-layout.md)
- 482 [Splitting the forwarder](482-forwarder-packages.md)
- 485 [The router's shared code, and three terms](485-router-packages-and-terms.md)
- 490 [A shorter manual](490-shorter-manual.md)

## Bugs: routers

- 500 [A chunked upload over TLS stalled for good](500-tls-chunked-upload-stalls.md)
- 501 [An upload to a starting service escaped flow control](501-tls-upload-escapes-flow-control.md)
- 502 [One request through a trusted proxy ended a whole session](502-forwarded-for-ends-session.md)
- 503 [TLS key updates grew a connection's output without a bound](503-key-updates-exhaust-router.md)
- 504 [Pipelined requests grew the retained input without a bound](504-pipelining-grows-input.md)
- 505 [A client was trusted after `PROXY UNKNOWN`](505-proxy-unknown-trusts-client.md)
- 506 [Unread HTTP/2 responses exhausted the router's memory](506-unread-http2-responses.md)
- 507 [A project's RSA key stalled the router for all projects](507-large-rsa-key-stalls-router.md)
- 508 [An early response never ended for an HTTP/1.0 client](508-early-response-hangs-http10.md)
- 509 [HTTP/2 requests were refused after a long boot or queue wait](509-http2-siblings-refused.md)
- 510 [An HTTP/2 request got 429 before its queue timeout](510-http2-429-before-queue-timeout.md)
- 511 [A request sent to an already silent host did not fail over](511-request-stuck-on-silent-host.md)
- 512 [A late half-close allowed a pause of only 50 ms](512-half-close-cut-after-50ms.md)
- 513 [Waiting HTTP/2 bodies were outside the request buffer](513-waiting-http2-bodies-uncounted.md)
- 514 [A crash during an ACME renewal broke the domain for good](514-acme-renewal-crash.md)
- 515 [Without a controller, a router lacked most ACME certificates](515-acme-without-controller.md)
- 516 [Each router had its own ACME back-off](516-acme-backoff-per-router.md)
- 517 [A slow ACME server held client connections for minutes](517-slow-acme-server-holds-connections.md)
- 518 [Large certificates made a feed message of 64 MB](518-feed-message-of-large-certificates.md)
- 519 [Page loads were misjudged without `Referer` or without TLS](519-page-load-detection.md)
- 520 [A woken app sent the time of its snapshot as `Date`](520-stale-date.md)
- 521 [A stale router presented a previous owner's certificate](521-stale-certificate.md)
- 522 [A deploy cut the end of a grpc-js stream](522-goaway-cuts-grpc-js.md)
- 523 [The idle timeout canceled a stream that was being read](523-slow-http2-reader-canceled.md)
- 524 [A deploy cut the streams of Java's HttpClient](524-goaway-cuts-java-httpclient.md)
- 525 [A late HTTP/2 head cut every stream of its connection](525-late-head-cuts-streams.md)
- 526 [A held request got 502 although no instance had it](526-held-request-fails-over.md)
- 527 [A page could not read the refusal of a gRPC-Web call](527-grpc-web-refusal-without-cors.md)
- 528 [A service worker's import got 307 after a deploy](528-service-worker-import-redirected.md)
- 529 [Handshakes failed in the second after a certificate's expiry](529-certificate-served-at-expiry.md)
- 530 [A busy Java client kept a draining router running](530-java-client-blocks-drain.md)
- 531 [A waking service refused gRPC calls below its cap](531-grpc-burst-refused.md)
- 532 [A deploy or a drain failed requests of httpx and undici](532-goaway-fails-httpx-and-undici.md)
- 533 [HTTP/2 clients on slow links got 503 from an idle app](533-slow-links-refused.md)
- 534 [Suspected router bugs that needed no fix or got none](534-router-suspicions-without-a-fix.md)

## Bugs: forwarding and admission

- 540 [An unread request body swapped two clients' responses](540-unread-body-swaps-responses.md)
- 541 [One client's exception in FastAPI failed another's request](541-exception-fails-other-client.md)
- 542 [Trailers beside a length hid a truncation, or were dropped](542-trailers-hide-truncation.md)
- 543 [An upload that got 202 did not reach the app whole](543-answered-upload-loses-its-end.md)
- 544 [A worker's crash in a close-delimited body looked like its end](544-worker-crash-looks-complete.md)
- 545 [A slow client got a truncated download as complete](545-slow-client-misses-crash.md)
- 546 [An unrelated child's exit reset a complete response](546-child-exit-resets-response.md)
- 547 [A refused upload blocked its connection's next request](547-refused-upload-blocks-next-request.md)
- 548 [A Go handler that worked on blocked another client](548-go-handler-blocks-other-client.md)
- 549 [Request trailers failed another client's h2c request](549-h2c-trailers-fail-other-client.md)
- 550 [An expired gRPC deadline counted as an instance failure](550-grpc-deadline-is-instance-failure.md)
- 551 [A graceful host stop cut completed responses](551-host-stop-cuts-responses.md)
- 552 [A graceful host stop gave 502 to requests in flight](552-host-stop-loses-request.md)
- 553 [The sixteenth interim response failed the request](553-sixteen-interim-responses.md)
- 554 [A head just within the limits failed for an h2c app](554-large-head-fails-h2c.md)
- 555 [429 beside a slow wake that failed](555-refusal-beside-failing-wake.md)
- 556 [429 although no request reached an instance](556-refusal-with-nothing-open.md)
- 557 [Only the home could unpin a revision that was gone](557-old-connection-needs-the-home.md)
- 558 [A drain restarted the queue timeout](558-drain-restarts-queue-timeout.md)
- 559 [A lower cap during a zone's failure stopped the service](559-lower-cap-stops-service.md)
- 560 [A deadline shorter than the boot gave `wake_timeout`](560-deadline-shorter-than-boot.md)
- 561 [The exit status of every instance is logged](561-exit-status-of-every-stop.md)
- 562 [A burst of large wakes ended in `wake_timeout`](562-burst-of-wakes-saturates-disk.md)
- 563 [Refusals took up to 30 s in an overload](563-late-refusals-in-overload.md)

## Bugs: checkpoints and reseeding

- 580 [Clones of a minified Node app returned the same identifier](580-minified-pools-repeated-identifiers.md)
- 581 [Clones of a Next.js app returned the same nanoid](581-next-js-repeated-nanoid.md)
- 582 [Clones repeated Bouncy Castle's SecureRandom and SQLite 3.39's random bytes](582-bouncy-castle-and-old-sqlite.md)
- 583 [Clones repeated generators of Java, Python, C++ and Go that the reseeder missed](583-unrecognized-generators.md)
- 584 [ThreadLocalRandom on a virtual thread repeated in every clone](584-virtual-thread-random.md)
- 585 [math/rand.Read returned the same first bytes in every clone](585-go-rand-read.md)
- 586 [An indirect subclass of random.Random repeated in every clone](586-python-random-subclass.md)
- 587 [A restored JVM said that its own process was dead](587-jvm-took-itself-for-dead.md)
- 588 [Clones repeated the identifiers of libraries that draw entropy when they load](588-libraries-that-draw-entropy-at-load.md)
- 589 [Clones repeated Go's runtime.cheaprand](589-go-cheaprand.md)
- 595 [A restore split a named semaphore in two](595-named-semaphore.md)
- 596 [A resumed .NET app aborted at its first collection](596-membarrier.md)
- 597 [Growing a buffer killed a restored app at 57% of its limit](597-mremap-doubled-memory.md)
- 598 [After a resume, `dlopen` returned another library](598-dlopen-returned-another-library.md)
- 599 [A daemon was restored into the server's process group](599-exited-group-leader.md)
- 600 [Five small differences of a clone](600-small-differences-of-a-clone.md)
- 601 [An upgraded jar made every wake answer 500](601-open-system-file-replaced.md)
- 602 [A listener on the port of a kept connection lost the instance](602-resume-address-in-use.md)
- 603 [`mremap` dropped `MADV_WIPEONFORK` in a clone](603-advice-lost-in-mremap.md)
- 604 [Children got the same process IDs after every resume](604-process-ids-repeated.md)
- 605 [A snapshot's pages do not count against the memory limit (open)](605-snapshot-pages-outside-the-limit.md)
- 606 [A resumed instance's `/proc/self/exe` was the restore stub](606-executable-was-the-stub.md)
- 607 [A directory scan skipped and repeated entries after a resume](607-directory-scan.md)
- 608 [Time asleep did not count for `sleep`](608-remaining-time-of-a-sleep.md)
- 609 [A Go app that read CPU clocks crashed (partly open)](609-go-cpu-clock-crash.md)
- 610 [An app near its task limit was lost in its resume](610-resume-at-the-task-limit.md)
- 611 [The checkpoint accepted descriptors that no restore could recreate](611-descriptors-that-could-not-be-restored.md)
- 612 [A checkpoint of many descriptors took quadratic time](612-quadratic-checkpoint.md)
- 613 [A canceled wake killed a running app without SIGTERM](613-canceled-wake.md)
- 614 [A checkpoint's descriptors were outside every quota](614-checkpoint-descriptors.md)
- 615 [Further settings were neither saved nor refused](615-unsaved-settings.md)
- 616 [An IPv6 flow label was visible to the next project](616-flow-labels.md)
- 617 [A killed helper process was not restarted](617-killed-helpers.md)
- 618 [Without root, older kernels never aborted the FUSE connection](618-refused-forced-unmount.md)
- 619 [Calls that the guard serves can fail with `EINTR` (open)](619-guarded-calls-and-signals.md)
- 790 [Nothing tied `sandboxVersion` to the restore program](790-version-of-the-restore-program.md)
- 791 [A repeated resume could run an app twice](791-repeated-resume.md)
- 792 [A process survived its own exit (partly open)](792-interrupted-exit.md)
- 793 [An `exec` from a second thread reset every close-delimited response](793-exec-from-a-second-thread.md)
- 794 [The timeout of one request's command reset other responses](794-timeout-of-another-command.md)
- 795 [A failed job with two threads reset every open response (partly open)](795-failed-job-with-threads.md)
- 796 [SIGTERM of a worker left a truncated response that looked complete (partly open)](796-sigterm-of-a-worker.md)

## Bugs: builds and suspension

- 1704 [An unused instance prevented a suspension](1704-unused-instance-stopped-last.md)
- 620 [A deploy killed instances that had the real network](620-a-deploy-killed-connected-instances.md)
- 621 [A deploy's probe reached the real database](621-a-probe-reached-the-database.md)
- 622 [Snapshots made under the old rules stayed in use](622-snapshots-of-the-last-release.md)
- 623 [Directories listed deleted files after a resume](623-deleted-files-listed-after-a-resume.md)
- 624 [The files of a deleted directory returned](624-deleted-directory-returned.md)
- 625 [A shared mapping in /app missed later writes](625-stale-shared-mappings.md)
- 626 [A sparse file lost its holes in a clone](626-sparse-files-lost-their-holes.md)
- 627 [Files written during boot were on every replica's disk in plain text](627-boot-files-in-plain-text.md)
- 628 [Decrypted files stayed in memory after a host died](628-decrypted-files-outlived-the-host.md)
- 629 [The home suspended an instance while another host ran one](629-suspended-beside-a-remote-instance.md)
- 630 [After a partition, the home resumed an outdated instance](630-outdated-instance-after-a-partition.md)
- 631 [An upgrade of a system library lost every suspended instance](631-library-upgrade-lost-suspended-instances.md)
- 632 [Output was cut before it was redacted](632-output-cut-before-redaction.md)
- 633 [A secret of many lines made redaction use a whole core](633-redaction-used-a-core.md)
- 634 [A resumed instance replayed the missed ticks of a timer](634-resumed-instance-replayed-ticks.md)
- 635 [The first request of a wake overtook an overdue timer](635-first-request-overtook-a-timer.md)
- 636 [Load-shedding middleware refused requests after each wake](636-load-shedding-after-a-wake.md)
- 637 [A lack of capacity during a resume lost the instance](637-resume-lost-for-lack-of-capacity.md)
- 638 [A request preceded a loading timer, and one 503 slowed all boots](638-request-before-a-loading-timer.md)
- 639 [After an upgrade of a system package, clones mixed old and new code](639-clones-mixed-old-and-new-modules.md)
- 640 [The scrub never repaired the boot files of an awake service](640-scrub-skipped-boot-files-in-use.md)
- 641 [A rollback to a stored revision failed on a full disk](641-rollback-failed-on-a-full-disk.md)
- 642 [A host with a full disk did not start](642-host-did-not-start-on-a-full-disk.md)
- 643 [A wake ran beside a consumer that was shutting down](643-wake-beside-a-stopping-consumer.md)
- 644 [An idle service ran long after 60 s to handle a peer's event](644-idle-service-ran-for-a-peer.md)
- 645 [A host served a corrupt app file until the scrub repaired it](645-corrupt-app-file-served.md)
- 646 [An instance without requests held its lock for 15 s on a starved host](646-a-build-held-its-lock-for-a-search.md)
- 647 [The platform's `PYTHONPATH` hid a start script's default](647-pythonpath-hid-a-default.md)
- 648 [The first request overtook a timer that used a thread pool or a child](648-request-overtook-a-thread-pool.md)
- 649 [One wake ran an overdue job in two clones](649-one-wake-ran-a-job-twice.md)
- 650 [An overdue timer wrote to a connection that its server had closed](650-timer-used-a-closed-connection.md)
- 651 [Each wake waited 3 s for a server that never replies](651-wakes-waited-for-no-reply.md)
- 652 [A suspended instance mixed old and new system modules](652-suspended-instance-mixed-modules.md)
- 653 [A canceled wake killed a clone in its overdue job](653-canceled-wake-killed-a-job.md)
- 654 [A rebuild waited for the shutdown of its original](654-rebuild-waited-for-a-shutdown.md)
- 655 [Regressions of the artifact file system](655-costs-of-the-artifact-file-system.md)
- 656 [Each boot waited as long as the deploy's warm-up](656-loading-delay-included-the-warm-up.md)
- 657 [An upgrade and a full disk lose a suspended instance](657-upgrade-on-a-full-disk.md)

## Bugs: outbound connections and shutdown

- 660 [One instance took all source ports of its host](660-outbound-source-ports.md)
- 661 [A reset on a kept connection lost the suspended instance](661-reset-during-a-resume.md)
- 662 [The host discarded an app's last bytes one second after its exit](662-data-written-before-an-exit.md)
- 663 [The reply on a half-closed kept connection was truncated](663-half-closed-kept-connection.md)
- 664 [The relay dropped a server's reply to an upload that it rejected](664-reply-to-a-rejected-upload.md)
- 665 [A server got SIGTERM twice](665-second-sigterm.md)
- 666 [An app's TCP timeouts had no effect](666-tcp-timeouts-of-an-app.md)
- 667 [One silent name server failed every lookup](667-dns-failover-within-the-timeout.md)
- 668 [A pause of the host reset a connection that was being resumed](668-pause-during-a-handshake.md)
- 669 [The logs of deleted services stayed for seven days](669-logs-of-deleted-services.md)
- 670 [Stopping the local cluster killed every app](670-interrupted-host.md)
- 671 [A restore of the cluster discarded every suspended instance](671-restore-discarded-suspended-instances.md)
- 672 [A pause of 5 s could close kept connections](672-heartbeat-phase.md)
- 673 [A host ignored SIGINT while it drained for its removal](673-sigint-during-a-removal.md)
- 674 [All instances had one host name](674-one-host-name.md)
- 675 [A pause of the host used up an app's shutdown timeout](675-pause-during-a-shutdown.md)
- 676 [Idle connections of departed clients blocked an h2c app](676-idle-connections-blocked-an-h2c-app.md)
- 677 [A staggered power loss left one recorder](677-recorders-shrank-in-a-power-loss.md)
- 678 [An h2c upload that got 202 lost what its server had buffered](678-h2c-upload-buffered-by-its-server.md)
- 679 [A server below a shell with a background job got SIGTERM twice](679-second-sigterm-below-a-trap.md)
- 680 [`tsx` killed its server before the shutdown](680-tsx-killed-a-stopped-server.md)
- 681 [An answered HTTP/2 upload kept its slot beyond a minute](681-answered-upload-that-the-client-has-not-finished.md)
- 682 [The stub crashed at its start](682-stub-crashes-at-its-start.md)
- 683 [One missed poll refused a controller's removal](683-one-missed-poll-refused-a-removal.md)
- 684 [The race detector stalled the controller's tests](684-race-detector-stalled-controller-tests.md)
- 685 [Waiting uploads blocked their HTTP/2 connection](685-waiting-uploads-blocked-their-connection.md)
- 686 [A secret that was deleted from `cirrus.toml` returned](686-secret-deleted-from-file-returned.md)
- 687 [A canceled job reset a closed WebSocket](687-canceled-job-reset-a-websocket.md)
- 688 [A removal beside a restarting host lost the snapshots](688-removal-beside-a-restarting-host.md)
- 689 [Downloads on a slow link never finished](689-slow-link-never-finishes-downloads.md)
- 690 [What the bug fixes cost together](690-cost-of-the-fixes.md)
- 691 [The figures of the second release](691-figures-of-the-second-release.md)
- 692 [A paused node delayed the end of `cirrus dev`](692-paused-node-delayed-dev-shutdown.md)
- 693 [The leak test counted a descriptor that was being closed](693-leak-test-counted-a-closing-descriptor.md)
- 694 [Two platform errors lacked Retry-After](694-retry-after-on-every-error.md)
- 695 [Clones shared a prefix that boot had drawn from an ordinary generator](695-values-of-ordinary-generators.md)
- 696 [A restored parent missed a signal](696-held-parent-missed-a-signal.md)
- 697 [An app with a 1 ms timer took 3 s for each wake](697-fast-timer-delayed-every-wake.md)
- 698 [Another thread read zeros during an mremap in place](698-thread-read-zeros-during-mremap.md)
- 699 [The conversion of a read-only range exceeded RLIMIT_DATA](699-read-only-mremap-exceeded-the-data-limit.md)

## Bugs: membership and recovery

- 700 [A cloned controller with the same host name lost deploys](700-clone-with-the-same-host-name.md)
- 701 [An intact database that was ahead of its log counted as corrupt](701-database-ahead-of-log.md)
- 702 [Removing a paused host doubled the cap](702-removal-of-a-paused-host.md)
- 703 [`cirrus recover` dropped an acknowledged deploy](703-recover-dropped-durable-entries.md)
- 704 [After `cirrus recover` at a new address, no node moved](704-recover-at-a-new-address.md)
- 705 [After a restore, a restarted router served the old revision](705-old-revision-after-restore.md)
- 706 [A removed router served from a frozen table](706-removed-router-kept-serving.md)
- 707 [A restore readmitted removed nodes](707-restore-readmitted-removed-nodes.md)
- 708 [A removed controller made itself a voter again](708-removed-controller-rejoined.md)
- 709 [A removed router's streams were not counted](709-removed-router-doubled-the-cap.md)
- 710 [After a restore, both clusters filled the cap](710-cap-after-restore.md)
- 711 [A node never renewed its certificate after its controllers were replaced](711-renewal-used-replaced-controllers.md)
- 712 [A restore never found routers that all joined after the backup](712-restore-missed-new-routers.md)
- 713 [No host could reuse a removed host's name](713-name-of-a-removed-host.md)
- 714 [A crashed router stayed a recorder](714-crashed-router-stayed-a-recorder.md)
- 715 [`--controllers` moved a node only by chance](715-controllers-flag.md)
- 716 [`cirrus recover` panicked on a learner's disk](716-recover-on-a-learner.md)
- 717 [One lost blob made every backup fail](717-lost-blob-blocked-backups.md)
- 718 [A single controller could not be replaced](718-replacing-a-single-controller.md)
- 719 [`cirrus recover` refused a database without log files](719-recover-without-a-log.md)
- 720 [A backup omitted the nodes that were still missing](720-backup-omitted-missing-nodes.md)
- 721 [Slow downloads filled a controller's memory](721-slow-downloads.md)
- 722 [A stream is cut without any majority (open)](722-stream-without-any-majority.md)
- 723 [An interrupted `cirrus recover` lost acknowledged deploys](723-interrupted-recover.md)
- 724 [Concurrent removals removed the last host](724-concurrent-removals.md)
- 725 [A restore cancelled drains](725-restore-cancelled-drains.md)
- 726 [Cancelling a removal reported a host in service that then exited](726-cancelled-removal.md)
- 727 [A node could move to a cluster that was restored as a test](727-move-to-a-test-cluster.md)
- 728 [A drained router served again after a restart](728-drained-router-after-restart.md)

## Bugs: deploys and the API

- 740 [A rollback returned to a revision that had been rolled back](740-rollback-returned-to-a-rolled-back-revision.md)
- 741 [One deploy committed twice](741-one-deploy-committed-twice.md)
- 742 [A revoked token's deploy was committed](742-revoked-token-finished-its-deploy.md)
- 743 [A revoked token completed a request that it had opened earlier](743-revoked-token-sent-its-body-later.md)
- 744 [A deploy served the boot of an interrupted one](744-deploy-served-an-abandoned-boot.md)
- 745 [A repeated change of traffic returned another result](745-repeated-traffic-change-gave-another-result.md)
- 746 [A repeated first deploy was told that its service had been deleted](746-repeated-deploy-reported-a-deletion.md)
- 747 [A rollback revived a secret that the first release had removed](747-rollback-revived-a-removed-secret.md)
- 748 [The names of removed secrets filled the size limit](748-removed-secrets-filled-the-size-limit.md)
- 749 [Other code inherited forced cloning](749-other-code-inherited-forced-cloning.md)
- 750 [A new project read a deleted project's wakes](750-new-project-read-deleted-wakes.md)
- 751 [A full store refused a change of traffic](751-full-store-refused-traffic-change.md)
- 752 [An updated boot timeout had no effect](752-updated-boot-timeout-had-no-effect.md)
- 753 [The log omitted the hosts that a service had left](753-logs-omitted-former-hosts.md)
- 754 [Removed domains stayed on every router](754-removed-domains-stayed-on-routers.md)
- 755 [Concurrent deploys exceeded the storage quota](755-concurrent-deploys-exceeded-the-storage-quota.md)
- 756 [Adding a domain again dropped its certificate](756-domain-add-dropped-the-certificate.md)
- 757 [Status and the console stated false things](757-status-and-console-stated-false-things.md)
- 758 [Links to files that an instance lacks were deployed](758-links-to-missing-files.md)
- 759 [A pause cut the streams of a router that was draining for its removal](759-removal-cut-the-streams-of-a-paused-router.md)
- 760 [A controller's removal of itself left a revoked leader](760-self-removal-left-a-revoked-leader.md)
- 761 [A backup omitted files that were intact in the bucket](761-backup-took-a-missing-bucket-for-a-loss.md)
- 762 [A second loss overwrote the only backup of the lost files](762-second-loss-overwrote-the-backup.md)
- 763 [A host that drained for its removal was declared gone](763-draining-host-was-declared-gone.md)
- 764 [A missing router was left out of a fenced host's slot count](764-missing-router-was-left-out-of-the-slot-count.md)
- 765 [A file that was replaced during a deploy was deployed truncated](765-file-replaced-during-a-deploy.md)
- 766 [A damaged archive was deployed](766-gzip-checksum.md)
- 767 [A 5 KB manifest made a controller allocate 4 GB](767-manifest-allocation.md)
- 768 [The tar importer retained every PAX header](768-retained-pax-headers.md)
- 769 [A start from an old disk deleted artifacts from the bucket](769-bucket-sweep-from-an-old-disk.md)
- 770 [A deploy was acknowledged on a corrupt bucket object](770-corrupt-bucket-objects.md)
- 771 [Stalled uploads blocked a project's deploys](771-stalled-uploads.md)
- 772 [A stalled bucket response hung a backup](772-stalled-bucket-responses.md)
- 773 [The storage quota covered one controller's disk](773-storage-quota.md)
- 774 [`project` below `[env]` was ignored](774-project-inside-a-table.md)
- 775 [A secret that is not UTF-8 was retried for two minutes](775-values-that-are-not-utf-8.md)
- 776 [A flag could not override a secret of `cirrus.toml`](776-flags-override-file-secrets.md)
- 777 [The release archive's Go examples did not build](777-release-archive-examples.md)
- 778 [304 for a page that a deploy or rollback had changed](778-stale-validators.md)
- 779 [Deleting a project lowered the cluster's usage](779-usage-of-deleted-projects.md)
- 780 [An app's log could still control the terminal](780-terminal-controls-in-logs.md)
- 781 [A tiny quota became unlimited](781-quota-rounded-to-unlimited.md)
- 782 [Three old disks undid a deploy unnoticed](782-three-old-disks-undid-a-deploy.md)
- 783 [The cap doubled while refusing nodes were moved](783-cap-doubled-while-refusing-nodes-moved.md)
- 784 [A restore removed the successor of a draining host](784-restore-removed-a-successor.md)
- 785 [A node that joined during an upgrade was revoked](785-join-during-an-upgrade-was-revoked.md)
- 786 [A router behind a rejecting firewall counted as stopped](786-rejecting-firewall-looked-like-a-stopped-router.md)
- 787 [A refused removal made the cluster forget a former router](787-refused-removal-forgot-a-router.md)
- 788 [Deleted services grew outside every quota (bounded, not freed)](788-deleted-services-grew-outside-the-quota.md)
- 789 [Three gaps in revocations](789-gaps-in-revocations.md)

## Bugs: found after the first fixes

- 800 [The checker asserted no failover time](800-checker-failover-times.md)
- 801 [Tests that were deleted or weakened before the second release](801-weakened-tests.md)
- 802 [CI ran no race detector](802-race-detector.md)
- 803 [A link's target that was not UTF-8 changed in the upload](803-link-target-not-utf8.md)
- 820 [Requests above the cap waited up to the router's deadline](820-excess-requests-waited-behind-a-backlog.md)
- 821 [Idle connections of departed clients filled an app's connection limit](821-app-that-closes-connections-above-its-limit.md)
- 822 [Two tests failed once each under load](822-two-tests-that-failed-under-load.md)
- 823 [A host that returned from `dead` started nothing for 10 s](823-host-waited-for-a-reused-pid.md)
- 824 [A server got two SIGTERMs below a wrapper that signals its group](824-second-sigterm-below-a-group-signal.md)
- 825 [Python 2 did not load the app's `sitecustomize`](825-python-2-lost-its-sitecustomize.md)
- 826 [A failing exit hung for 10 s beside a failed `exec`](826-failing-exit-waited-for-vfork.md)
- 827 [A lingering h2c connection blocked the app's shutdown](827-lingering-connection-blocked-a-shutdown.md)
- 828 [Suspicions about admission and forwarding that led to no change](828-suspicions-about-admission-and-forwarding.md)
- 840 [Slow first requests on a busy host blocked all wakes](840-slow-apps-block-all-wakes.md)
- 841 [Clones of a Go app with BoringCrypto repeated identifiers](841-boringcrypto-clones-repeat-identifiers.md)
- 842 [Clones repeated a value from Java's `generateSeed`](842-java-generate-seed-is-missed.md)
- 845 [A first removal during a partition of the controllers doubled the cap](845-removal-in-a-partition-doubled-the-cap.md)
- 846 [A dead host that stayed a recorder blocked deploys](846-dead-recorder-blocked-deploys.md)
- 850 [A job ran with stopped monotonic clocks](850-job-saw-stopped-clocks.md)
- 851 [A wake during a delivery keeps lagging clocks](851-wake-during-a-delivery-has-lagging-clocks.md)
- 852 [The platform's `PYTHONPATH` still hides a default](852-pythonpath-still-hides-a-default.md)
- 855 [A server below an init and npm still got two SIGTERMs](855-second-sigterm-below-any-init.md)
- 856 [Others can continue a server that the host has stopped](856-stopped-server-is-continued-by-others.md)
- 858 [Slow after-restore hooks on a busy host blocked all wakes](858-slow-restore-hooks-block-all-wakes.md)
- 859 [One expired request made the router refuse younger ones](859-one-expired-request-refused-younger-ones.md)
- 860 [429 beside failing starts (partly open)](860-refusals-beside-failing-starts.md)
- 861 [Each event loop kept two idle connections (partly open)](861-idle-connections-of-each-event-loop.md)
- 866 [A request that waited for a hung restore got `unavailable`](866-hung-restore-gave-unavailable.md)
- 867 [Two tests counted requests on one of two instances](867-tests-counted-on-one-of-two-instances.md)
- 868 [A test needed a session handshake within 200 ms](868-wait-timeout-included-a-handshake.md)
- 870 [Clones repeated values from `vm` contexts, exited workers and `ssl.RAND_bytes`](870-entropy-in-vm-contexts-workers-and-ssl.md)
- 871 [The Python preload no longer sets `PYTHONPATH`](871-python-preload-without-a-variable.md)
- 872 [A trial with an unchanged wall clock ruled out timer I/O](872-trial-with-an-unchanged-wall-clock.md)
- 873 [One 503 delays every boot of an app that polls (open)](873-one-503-delays-an-app-that-polls.md)
- 874 [An app's after-restore hook no longer ran at each wake](874-hook-no-longer-ran-at-each-wake.md)
- 890 [A canceled restore killed a clone that had just started](890-canceled-restore-killed-a-running-clone.md)
- 891 [Repairs misled or stalled the reads of deployed files](891-repairs-and-reads-of-deployed-files.md)
- 892 [An instance that accepted late was killed without SIGTERM](892-late-accept-got-sigkill.md)
- 893 [A wake during a delivery got lagging clocks](893-wake-during-a-delivery.md)
- 894 [An upgrade and a full disk lost a suspended instance](894-upgrade-on-a-full-disk.md)
- 895 [A home that accepted no connections kept a suspended instance's lock](895-home-without-inbound-connections.md)
- 896 [Wrappers' messages went unseen, and workers got two SIGTERMs](896-shutdown-messages-and-workers.md)
- 897 [A shell's trap halved the server's shutdown timeout](897-trap-halved-the-shutdown-timeout.md)
- 898 [A resumed instance without a request kept its lock from a replica](898-resume-beside-a-failover.md)
- 899 [A brief lack of descriptors lost suspended instances](899-descriptor-shortage-lost-instances.md)
- 900 [A shutdown after a peer's close used an expired token](900-shutdown-after-a-close-had-lagging-clocks.md)
- 901 [A snapshot stays in the page cache while its host is dead (open)](901-snapshot-stays-cached-after-a-crash.md)
- 910 [A downgrade looked like a rollback](910-downgrade-looked-like-a-rollback.md)
- 911 [A bucket that had lost everything blocked all backups](911-empty-bucket-blocked-backups.md)
- 912 [One corrupt read from the bucket counted as a loss](912-one-corrupt-read-counted-as-a-loss.md)
- 913 [A stalled bucket blocked the downloads from a controller's disk](913-stalled-bucket-blocked-downloads-from-disk.md)
- 914 [A replacement that joined during a removal was revoked](914-join-during-a-removal-was-revoked.md)
- 915 [A node died when the reader of its log exited](915-closed-log-killed-a-node.md)
- 916 [A stalled log froze a node](916-stalled-log-froze-a-node.md)
- 917 [A router with a full disk never moved to a restored cluster](917-full-disk-blocked-a-move.md)
- 918 [Closing the terminal of `cirrus dev` killed the apps](918-hangup-killed-apps.md)
- 919 [A restore hid log lines that were intact](919-restore-hid-logs.md)
- 920 [A host that was upgraded on a full disk did not start](920-upgrade-on-a-full-disk-stopped-a-host.md)
- 921 [A refusal to move was not stored after a failed write](921-refusal-was-not-stored-after-a-failed-write.md)
- 930 [A stall of 100 ms changed the code of a late wake](930-stall-changed-the-code-of-a-late-wake.md)
- 931 [A request that never got its 100 response kept its slot](931-withheld-body-kept-its-slot.md)
- 932 [A Java request that crossed a GOAWAY got 503](932-request-that-crossed-a-goaway-got-503.md)
- 933 [Other apps' connections removed the protection of a buffered upload](933-other-apps-used-up-lingering-connections.md)
- 934 [Lost process events reset healthy responses, and hid a first worker's crash (partly open)](934-lost-process-events.md)
- 935 [A request behind failing restores got `unavailable`](935-router-refused-before-the-host-named-the-cause.md)
- 936 [Leads and known issues of the proxy that led to no change of code](936-leads-and-known-issues-of-the-proxy.md)
- 937 [Requests above the cap got `unavailable` beside a slow wake](937-slot-timeout-beside-a-slow-wake.md)
- 950 [The checker counted a sandbox's time in the pool as an instance's age](950-age-of-a-pooled-sandbox.md)
- 951 [A restored connection canceled the probe for an app that is still loading](951-late-handshake-cancels-the-loading-probe.md)
- 952 [A second load replaced a verified snapshot, and lost its failed restore](952-snapshot-loaded-twice.md)
- 953 [The upgrade tests failed without root](953-upgrade-tests-without-root.md)
- 954 [Restoring the starvation test and an assertion](954-restored-assertions.md)
- 955 [Text and digests were taken for a source of math/rand](955-text-taken-for-a-go-source.md)
- 956 [A test's Python wrapper missed a SIGTERM right after its restore](956-python-wrapper-misses-an-early-signal.md)
- 970 [A deploy dropped the secret of a promoted preview of the first release](970-promotion-lost-a-secret-of-the-first-release.md)
- 971 [One project took all inodes of a host's disk](971-one-project-took-all-inodes.md)
- 972 [A host without free inodes did not start](972-host-without-inodes-did-not-start.md)
- 973 [The disk share refused every rebuild of the largest project](973-disk-share-refused-rebuilds.md)
- 974 [Puma killed a worker at the wake](974-puma-killed-a-worker-at-the-wake.md)
- 975 [A trial's stale heartbeat looked like overload](975-stale-heartbeat-looked-like-overload.md)
- 990 [A host that was killed together with `cirrus-pager` never exited](990-host-killed-with-its-sentinel.md)
- 1000 [A full host lost a suspended instance without SIGTERM](1000-full-memory-lost-suspended-instance.md)
- 1001 [A pause of over 30 s lost a host's suspended instances](1001-long-pause-lost-suspended-instances.md)
- 1002 [The resume of a booted app reserved no memory](1002-resume-of-a-booted-app-reserved-no-memory.md)
- 1003 [A checkpoint that took over 60 s killed the app](1003-slow-checkpoint-killed-the-app.md)
- 1004 [An earlier build misread the checksums of artifacts](1004-downgrade-misread-checksums.md)
- 1005 [A canary revived a secret that the first release had removed](1005-canary-revived-a-removed-secret.md)
- 1006 [Pruning let a rollback undo a secret's rotation](1006-pruning-undid-a-secret-rotation.md)
- 1007 [`cirrus dev` died when its output was closed](1007-closed-output-killed-the-local-cluster.md)
- 1010 [An overdue timer wrote to a closed connection again](1010-idle-app-had-not-read-the-close.md)
- 1015 [A background server of bash got two SIGTERMs](1015-background-server-got-two-sigterms.md)
- 1016 [A wrapper's message caused a second SIGTERM](1016-message-caused-a-second-sigterm.md)
- 1017 [A worker that its wrapper does not signal gets half of the timeout](1017-unsignalled-worker-gets-half-of-the-timeout.md)
- 1020 [A mass stop of suspended instances exhausted the host's memory](1020-mass-stop-exhausts-host-memory.md)
- 1021 [An overdue timer wrote to a connection that the host had closed](1021-timer-writes-to-a-connection-that-the-host-closed.md)
- 1022 [A pipeline of standard error halved the shutdown timeout](1022-pipeline-of-standard-error-halved-the-shutdown-timeout.md)
- 1023 [A deploy revived a secret that a promoted preview of the first release removed](1023-promoted-preview-revives-a-removed-secret.md)
- 1030 [A host did not start on a full disk beside an active writer](1030-active-writer-blocked-a-host-start.md)
- 1040 [An answered HTTP/1 upload lost its end a minute after its client had closed](1040-answered-upload-lost-its-end-after-a-reset.md)
- 1041 [During an outage, the waits of an HTTP/2 connection's streams added up](1041-waits-of-http2-streams-added-up.md)
- 1042 [A stream with heartbeats kept its slot after its client's machine had gone](1042-heartbeats-kept-the-slot-of-a-lost-client.md)
- 1043 [After SIGTERM, a router exited before a slow client had its response](1043-router-exited-with-a-response-in-its-send-queue.md)
- 1044 [One project's unread responses filled a router](1044-closing-connections-filled-the-router.md)
- 1045 [A client's outage of one minute cut its stream after it was reachable again](1045-one-minute-outage-cut-a-stream.md)
- 1046 [A router's graceful stop lost the end of an answered HTTP/2 upload](1046-router-stop-lost-an-answered-upload.md)
- 1050 [One client's disconnect prevented a suspension](1050-disconnect-prevented-suspension.md)
- 1051 [An early disconnect made a working instance look hung](1051-reset-hid-an-accepted-connection.md)
- 1060 [One silent or slow host blocked a controller's downloads](1060-silent-host-held-download-slots.md)
- 1061 [Stalled downloads exceeded their limit](1061-download-slot-released-early.md)
- 1062 [Replacing hosts lost snapshots](1062-removal-dropped-uncopied-replicas.md)
- 1063 [A removal or drain could not be repeated after a restore](1063-repeated-removal-after-restore.md)
- 1070 [A successor overtook a stop that waited for another service](1070-successor-overtook-queued-stop.md)
- 1071 [A shutdown of all nodes discarded queued stops](1071-cluster-shutdown-discarded-queued-stops.md)
- 1072 [A stop did not reserve a heap that had grown over several wakes](1072-heap-of-several-wakes-not-reserved.md)
- 1080 [A suspension froze a handler whose client had disconnected](1080-suspension-froze-an-abandoned-handler.md)
- 1090 [A successor on another host overtakes a draining host's queued stop](1090-successor-overtakes-stop-on-draining-host.md)
- 1091 [One stop's unused reservation refuses other wakes](1091-one-stop-refuses-other-wakes.md)
- 1092 [The wait for a queued stop exceeds the wake timeout](1092-wait-for-queued-stop-exceeds-wake-timeout.md)
- 1100 [One project's closed, unread WebSockets fill a router](1100-closed-websockets-fill-the-router.md)
- 1101 [A job killed before the upgrade resets a WebSocket](1101-job-killed-before-the-upgrade-resets-a-websocket.md)
- 1102 [Redirected standard input halves the shutdown timeout](1102-redirected-input-halves-the-shutdown-timeout.md)
- 1103 [A suspension freezes the handler of an aborted upload](1103-suspension-freezes-the-handler-of-an-aborted-upload.md)
- 1110 [A lost start notice left a stale instance suspended](1110-lost-start-notice-kept-a-stale-instance.md)
- 1111 [Stopping a paused local cluster lost a suspended instance](1111-stop-of-a-paused-local-cluster.md)
- 1112 [A deploy suspended its boot beside a running instance](1112-deploy-suspended-its-boot-beside-an-instance.md)
- 1113 [A successor overtook a flush on the same host](1113-successor-overtook-a-flush-on-the-same-host.md)
- 1114 [The home suspended a stale instance after a short failover](1114-home-suspended-a-stale-instance-after-a-failover.md)
- 1115 [After a router's crash, a suspension froze a running handler](1115-router-crash-froze-a-handler.md)
- 1120 [An app's exit after its close frame reset a WebSocket](1120-exit-after-a-close-frame-reset-a-websocket.md)
- 1121 [Node drops an answered upload during a pause of its host](1121-node-drops-a-paused-answered-upload.md)
- 1122 [A complete response looked like a disconnect to the app](1122-complete-response-looked-like-a-disconnect.md)
- 1130 [Two slow hosts held every download slot](1130-slow-hosts-held-download-slots.md)
- 1131 [A removal moved homes before their copies existed](1131-removal-moved-homes-before-copies.md)
- 1132 [A host was ready although it had not replaced its snapshots](1132-ready-without-snapshots.md)
- 1133 [A removal could not be repeated after `cirrus recover`](1133-repeated-removal-after-recover.md)
- 1134 [Retries of failing boots kept an upgraded host unready](1134-failing-boots-stalled-upgrade.md)
- 1135 [An upgrade refused the requests of an app that holds a lock](1135-rebuild-backoff-outlasted-lock.md)
- 1136 [A service with lost files blocked the removal of its hosts](1136-lost-files-blocked-removal.md)
- 1137 [One host's full disk blocks the removal of another](1137-full-disk-blocks-removal.md)
- 1140 [The host's SIGTERM interrupts a worker's shutdown](1140-host-signal-interrupts-a-worker.md)
- 1150 [A preempted thread looked idle](1150-waiting-thread-looked-idle.md)
- 1151 [A scrub lost the history of a snapshot's wakes](1151-scrub-lost-the-history-of-wakes.md)
- 1152 [A test counted on one wake for one request](1152-one-request-woke-two-replicas.md)
- 1153 [A sample of quiescence could miss work that passes between threads](1153-sample-missed-a-handover.md)
- 1172 [An untrusted certificate after a domain's move](1172-certificate-after-a-move.md)
- 1173 [A stale router presented a deleted project's certificate](1173-certificate-of-a-deleted-project.md)
- 1174 [304 in cases that the comparison of files missed](1174-remaining-stale-validators.md)
- 1190 [The throttle on missing names failed a Bundler app's deploy](1190-lookup-throttle-failed-a-deploy.md)
- 1191 [A burst overflowed a booted instance's accept queue](1191-backlog-of-a-booted-instance.md)
- 1200 [A stalled copy gets a successor](1200-stalled-copy-gets-a-successor.md)
- 1201 [A router gave its only controller 1 s to record its exit](1201-deregistration-timeout.md)
- 1202 [A test required a rebuild within the wake timeout](1202-rebuild-outlasted-the-wake-timeout.md)
- 1203 [A restore reused revision numbers](1203-restore-reuses-revision-numbers.md)
- 1210 [After an aborted upload, a wake overtook its predecessor's flush](1210-wake-overtook-flush-of-unhealthy-instance.md)
- 1211 [The home suspended an instance that started during another host's shutdown](1211-notices-ended-before-a-remote-shutdown.md)
- 1212 [A wait for a predecessor that was not suspended counted as a slow restore](1212-wait-for-an-idle-predecessor-was-not-reported.md)
- 1213 [Starts that wait for a predecessor block other wakes](1213-waiting-start-occupied-a-wake-slot.md)
- 1214 [A start kept waiting for a stop whose report had expired](1214-start-waited-for-an-expired-stop-report.md)
- 1220 [A crash during a removal drains the host with the only copy](1220-crash-during-removal-drains-the-only-copy.md)
- 1221 [A paused download is reset after the app's close](1221-paused-download-is-reset.md)
- 1222 [With four hosts, one full disk blocks the removal of another host](1222-one-full-disk-blocks-a-removal.md)
- 1230 [An instance's end could hide its first 503](1230-stop-hid-a-first-503.md)
- 1250 [The host's `Connection: close` hid a truncation](1250-connection-close-hid-a-truncation.md)
- 1251 [A router reset a paused download at its keep-alive timeout](1251-router-reset-a-paused-download.md)
- 1270 [A torn log line hid the next one](1270-torn-log-line-hid-the-next.md)
- 1271 [One service's lost files kept an upgraded host unready](1271-lost-manifest-kept-a-host-unready.md)
- 1272 [A controller's restart ended waiting commands](1272-controller-restart-ended-waiting-commands.md)
- 1273 [A removal discarded the only snapshots](1273-removal-discarded-the-only-snapshots.md)
- 1310 [The test of a rebuild accepted a refused request](1310-rebuild-test-retried.md)
- 1311 [Tests of known bugs passed whether or not the bug occurred](1311-known-bug-tests-only-logged.md)
- 1312 [A slow restore doubled a test's wake count](1312-slow-restore-doubled-a-wake-count.md)
- 1313 [A test's socket filter needed root](1313-socket-filter-needed-root.md)
- 1314 [The fault suite saturates two cores](1314-fault-suite-on-two-cores.md)
- 1330 [A lost controller could not be removed after `cirrus recover`](1330-lost-controller-could-not-be-removed.md)
- 1331 [A removal cut the streams of a router that missed its next renewals](1331-removal-cut-streams-before-the-next-renewal.md)
- 1332 [A host's restart discarded the usage of a whole outage](1332-restart-discarded-unreported-usage.md)
- 1333 [A full disk dropped log lines without a report](1333-full-disk-dropped-log-lines-silently.md)
- 1334 [`cirrus logs -f` replayed the old lines of a host that returned](1334-followed-logs-replayed-old-lines.md)
- 1350 [Instances had no MAC address](1350-instances-had-no-mac-address.md)
- 1351 [The memory guard exceeded the app's own limits](1351-guard-exceeded-the-apps-rlimits.md)
- 1352 [Another service's pipes failed restores on a host without root](1352-pipe-limit-failed-restores.md)
- 1353 [A pause of the host blocks restored workers (open)](1353-host-pause-blocks-restored-workers.md)
- 1354 [A drained home kept its suspended instances](1354-drained-home-kept-suspended-instances.md)
- 1355 [An app's own pipes lost its suspended instance](1355-own-pipes-lost-a-suspended-instance.md)
- 1356 [A save failed after an image without references](1356-save-failed-after-an-image-without-references.md)
- 1370 [Running the early tests without their fixes](1370-tests-without-their-fixes.md)
- 1400 [A passive helper cost a trap half of the shutdown timeout](1400-wait-for-a-passive-helper.md)
- 1401 [tsx killed a worker that the host had paused](1401-tsx-kills-a-paused-worker.md)
- 1402 [The memory guard killed a partly resumed server](1402-guard-killed-a-partly-resumed-server.md)
- 1403 [A poller shortened the wait for another thread's renewal](1403-poller-shortened-the-wait-for-a-renewal.md)
- 1404 [Netty and Hypercorn were no longer cloned](1404-netty-and-hypercorn-booted.md)
- 1420 [The delayed close throttled apps with a connection limit](1420-delayed-close-throttled-apps.md)
- 1421 [One event loop took all delayed closes](1421-one-event-loop-took-all-delayed-closes.md)
- 1422 [A resumed `cirrus logs -f` skipped new lines](1422-resumed-follow-skipped-lines.md)
- 1423 [Saved usage was deleted before its report](1423-saved-usage-was-deleted-before-its-report.md)
- 1460 [A replica's crash overloaded healthy homes](1460-replica-crash-overloaded-healthy-homes.md)
- 1470 [A paused sidecar made the server's flush time out](1470-paused-sidecar-failed-a-flush.md)
- 1471 [A promoted revision confirmed a page that its predecessor wrote](1471-promotion-confirmed-an-old-page.md)
- 1472 [Unresponsive controllers delay the save of unreported usage](1472-unresponsive-controllers-delay-the-usage-save.md)
- 1473 [gunicorn aborts the workers of a deploy's boot](1473-gunicorn-aborts-workers-after-a-checkpoint.md)
- 1474 [A poller that was saved in a wait for the GIL delays a wake](1474-poller-saved-in-a-gil-wait-delays-a-wake.md)
- 1475 [A shutdown request left a sidecar paused](1475-shutdown-request-left-a-sidecar-paused.md)
- 1476 [A deploy confirms a page that was written during its build (open)](1476-deploy-confirms-a-page-written-during-its-build.md)
- 1480 [The guard's conversion depended on the kernel's merge order](1480-conversion-depended-on-the-merge-order.md)
- 1481 [The guard's conversions dropped an area's flags](1481-conversions-dropped-area-flags.md)
- 1500 [Clones shared bytes from a random device, or a MAC address](1500-clones-shared-bytes-from-a-random-device.md)
- 1501 [The event loop was detected before the warm-up](1501-event-loop-was-detected-before-the-warm-up.md)
- 1502 [An upgraded host without the memory for a rebuild is never ready (open)](1502-upgraded-host-without-memory-for-a-rebuild.md)
- 1503 [Tests of overdue timers asserted speed](1503-tests-of-overdue-timers-asserted-speed.md)
- 1520 [A rolled-back disk repeated its saved usage](1520-rolled-back-disk-repeated-usage.md)
- 1521 [A removal trusted a successor that had not answered](1521-removal-trusted-a-silent-successor.md)
- 1522 [`cirrus node drain --cancel` missed a waiting drain](1522-cancellation-missed-a-waiting-drain.md)
- 1523 [A slow copy was reported as a full disk](1523-slow-copy-was-reported-as-a-full-disk.md)
- 1524 [`cirrus logs -f` exceeded its tail after a reconnection](1524-resumed-logs-exceeded-the-tail.md)
- 1525 [After `cirrus recover`, services wait until a failed host is dead](1525-recover-waits-for-a-failed-host.md)
- 1540 [A full disk blocked the renewal of a node's certificate](1540-full-disk-blocked-certificate-renewal.md)
- 1541 [429 below the cap after a replica's graceful stop (not reproduced)](1541-refusals-after-a-graceful-stop.md)
- 1560 [Two known issues had no test that showed them](1560-known-bug-tests-missed-their-bugs.md)
- 1561 [Coverage that replaced tests had lost](1561-coverage-of-replaced-tests.md)
- 1562 [The suspicions that had no recorded outcome](1562-remaining-suspicions.md)
- 1563 [Limits and contradictions in the manual of the second release](1563-limits-and-contradictions-of-the-manual.md)
- 1580 [A router's crash ended an upgraded connection with a clean EOF](1580-router-crash-ended-a-tunnel-cleanly.md)
- 1581 [A queued request reached a domain's previous service](1581-queued-request-reached-a-domains-previous-service.md)
- 1582 [A host's pause gave 502 before the path had failed](1582-host-pause-gave-502-before-the-path-failed.md)
- 1583 [A refused upload kept its slot once its client stopped sending (open)](1583-refused-upload-kept-its-slot.md)
- 1590 [Tiny DATA frames fail uploads to Tomcat](1590-tiny-data-frames-fail-uploads-to-tomcat.md)
- 1600 [A drain trusted a replica that had missed deploys](1600-drain-trusted-a-replica-that-missed-deploys.md)
- 1601 [Balancing discarded the only snapshots](1601-balancing-discarded-the-only-snapshots.md)
- 1602 [Deleted services blocked a removal](1602-deleted-services-blocked-a-removal.md)
- 1603 [One corrupt blob blocked a removal](1603-corrupt-blob-blocked-a-removal.md)
- 1610 [A failed write left an empty backup key file](1610-failed-write-left-an-empty-key-file.md)
- 1611 [The notice of dropped log lines stayed in memory](1611-notice-of-dropped-lines-stayed-in-memory.md)
- 1612 [A removed host lost its last usage beside a silent controller](1612-removed-host-lost-its-last-usage.md)
- 1620 [A late lease pinned a connection back to the old revision](1620-late-lease-restored-an-old-pin.md)
- 1621 [A request that offered TLS got 502 from an h2c app](1621-tls-offer-failed-on-an-h2c-app.md)
- 1622 [A failed pipelined request discards the previous response](1622-pipelined-failure-discards-a-response.md)
- 1623 [A slow upload misses its refusal (open)](1623-slow-upload-misses-its-refusal.md)
- 1624 [A controller with a full disk stayed ready, and still exits (open)](1624-full-controller-is-not-unhealthy.md)
- 1630 [Hosts remove a long-poll cursor (open)](1630-removed-validator-was-a-cursor.md)
- 1631 [A renewal on a full disk deleted the spare copy](1631-overwrite-deleted-the-spare-copy.md)
- 1632 [The listener check missed a name's second address](1632-listener-check-missed-a-second-address.md)
- 1633 [A restored revision confirms a lost revision's page (open)](1633-restore-confirms-a-lost-page.md)
- 1640 [A repeated removal overrode its cancellation](1640-repeated-removal-overrode-its-cancellation.md)
- 1641 [A crash ended the wait of a removal](1641-crash-ended-the-wait-of-a-removal.md)
- 1642 [A removal trusted a successor that was still booting the app](1642-removal-trusted-a-booting-successor.md)
- 1650 [A large Node app was saved in the middle of a task](1650-snapshot-in-the-middle-of-a-task.md)
- 1651 [Python's audit hook broke atomic iteration](1651-audit-hook-broke-atomic-iteration.md)
- 1652 [Every boot of Hypercorn waits for its keep-alive timeout (open)](1652-boot-waits-for-hypercorns-keep-alive-timeout.md)
- 1660 [`cirrus logs -f` ignored a partial tail after a reconnection](1660-resumed-logs-ignored-a-partial-tail.md)
- 1670 [An aborted suspension waited for busy children](1670-aborted-suspension-waited-for-busy-children.md)
- 1671 [A discard set MADV_DONTFORK on a page that never had it](1671-discard-set-a-false-dontfork.md)
- 1672 [A discard after mlockall kills a clone (open)](1672-discard-after-mlockall-kills-a-clone.md)
- 1680 [A refused upload that paused lost its response](1680-paused-refused-upload-lost-its-response.md)
- 1681 [After a router's pause, a request reached a domain's previous service](1681-leased-request-reached-a-domains-previous-service.md)
- 1682 [A domain's move gave its queued requests `wake_timeout`](1682-domain-move-gave-wake-timeout.md)
- 1690 [A domain's removal gives 404 for the service's other names (open)](1690-domain-removal-gives-other-names-404.md)
- 1691 [After a domain's move, one connection reaches both revisions of a split (open)](1691-domain-move-splits-one-connection.md)
- 1692 [Other spellings of a TLS offer get 502 from an h2c app (open)](1692-tls-offer-matches-one-spelling.md)
