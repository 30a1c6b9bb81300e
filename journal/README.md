# The journal

Each file records a decision: the problem, the options tried with their figures, and the wrong guesses. A file is not rewritten when
the design moves on, so it may describe code that has gone. The last column says so. [The manual](../README.md#manual) describes the present.

## Backups

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [The night when processors are short](night-short-of-cpu.md) | Groups waited for cleanup's drops, and clients gave up crowded nodes. Both are mended, and cleanup's burst remains. | |
| [Redesigns of the night](night-redesigns.md) | Fewer appliers, one record for a group, two crossings and a leaner handshake were tried. None reaches the aims. Erasures go in waves. | |
| [The night on 16 nodes](night-on-few-nodes.md) | Thrifty rounds, gaps between batches, stacks and the collector. The aims are missed, and it says what bounds them. | |
| [The night on many cells](night-on-many-cells.md) | Small packs keep to two cells, and idle cells call less. That halves the night on 1,000 nodes, and misses the aim. | |
| [Shared rounds](shared-rounds.md) | Small packs go to all cells, and groups share R19's questions. Even filling costs 0.7 ms a backup on 1,000 nodes. | Its placement, by [stints](stints.md) |
| [Stints](stints.md) | The cells take turns of 256 MiB. A young store of 1,000 nodes costs a quarter less, and one with chunks in every cell no less. | |
| [Dropping from the index](index-drops.md) | Owners gather a cleanup's drops and read them in order, which halves the cost of a read. | Its gathering, by [the index's upkeep](index-journal.md) |
| [The age of the store](age-of-the-store.md) | Marking takes half the time, and memory levels off. The 100th night still misses its aim. | |
| [Committing small backups](group-commit.md) | Two calls each, and one upload, pack and commit for a whole group. The night is 1.3 times as fast, and missed its aims. One crossing was built, and removed. | |
| [The upload protocol](upload-protocol.md) | Begin, Query, Put and Commit, with signed grants. Large backups still use it. | For small backups, by [groups](group-commit.md) |
| [The nightly window](nightly-window.md) | Three releases of tuning one upload for each backup. It missed 5 s. | Mostly, by [groups](group-commit.md) |
| [A fleet of small commands](fleet.md) | Starting at one node helped; the batches' waits were not the cost. | Its fronts, by [groups](group-commit.md) |
| [Starting the command](process-start.md) | A process costs a little less. The aim of half was missed. | |
| [Chunk size](chunk-size.md) | 64 KiB on average, with zstd's fastest level. | |
| [The tree](tree-format.md) | One sorted stream of entries, and no chunk for each folder. | |
| [The backup pipeline](backup-pipeline.md) | Memory bounds the bytes under way, and so the speed. | Its one buffer from read to put, by [the real night](real-night.md) |
| [A night of large machines](real-night.md) | Puts wait at the gateway, packs follow the new bytes, and the last one takes the tree. The aim for its window was missed. | |
| [Committing by the change](commit-by-change.md) | Each ref's uses are counted, so a commit reads only the nodes that differ. | |
| [One committer](one-committer.md) | Small and large backups hand one candidate to one package, which builds the record. It only moves code. | |
| [Saving a tree of any size](save-any-tree.md) | A Save brings the changed nodes and those that they replace, so a real machine joins a group and its commit reads no shard. | |
| [The later nights of real trees](later-nights.md) | A small backup keeps to one core, edits of long files stay Saves, erasures share every step, and rewrites pass the page cache by. | |
| [What `gc --wait` waited for](waiting-for-cleanup.md) | It no longer sleeps after a small night, and wipes dead chunks that lie together instead of copying the store. | |
| [The night of real trees, with cleanup](night-with-cleanup.md) | Where its time goes, before and after the work on it. | |
| [The small groups of a rush](small-groups-in-a-rush.md) | A group waits for the last readers, its log is thrifty, and Hellos share their reads of keys. The aim for the nodes' CPU is missed. | |
| [Groups for every backup](commit-path.md) | A group has several packs and waits in a rush, and large uploads share their commits. The aims for small machines were missed. | |
| [The cost of a group](cost-of-a-group.md) | An aged store stalled because every cell compacted between two groups. Large groups overlap again, and decisions go to the twin's leader. The aims for small machines are still missed. | |
| [Erasures in the night](erasures-in-the-night.md) | An erasure crosses the link three times, not five. `bench night` waits for the chain of one backup, and its CPU rules the aim out. Cells compare their records in one scan. | |
| [Resuming a backup](resuming.md) | Cleanup spares what an interrupted upload wrote, for 7 days. | |
| [Reading the source](reading-the-source.md) | A backup notices memory maps, missing mounts, moved folders and secrets. | |
| [Snapshots](snapshots.md) | A snapshot is saved under the live name, and only its changed files are read. | |
| [Restarts](restarts.md) | Clean unmounts are proved from the volume's own count of mounts. | Its proof for ext4, by [trusting restarts](trusting-restarts.md) |
| [Trusting restarts](trusting-restarts.md) | ext4's proof and its hooks are gone. The flag trusts file times, and reads a thirtieth each night. | |
| [Disk images](images.md) | A dirty bitmap spares reading, and samples check it. | |
| [Lost and duplicate chunks](lost-and-duplicate-chunks.md) | Each cell logs a list of the refs that a backup must not inherit. | |
| [Bytes go straight to their cell](direct-bytes.md) | Any node takes a Put or a Read, with a one-use permit from the catalog cell. | |
| [What a byte costs](cost-of-a-byte.md) | Fewer copies, larger queries and packs of 8 MiB. The aims for the nodes' CPU were missed. | |
| [A first backup, by the clock](first-backup.md) | An upload that finds nothing sends no probes, which saves a tenth. The disk bounds the rest. | Sealing in parallel; other sizes of queries, puts and budgets |
| [A first night of real trees, and S3's small objects](races-of-first-backups.md) | A backup of a few MB makes one query and one put, which leaves out what rivals have stored. The aims for the nodes' CPU, for S3's parts and beside restic were missed. | |
| [A race whose winner is slow](slow-winners.md) | A slow backup asks the index again before it commits, and gives up a copy that a rival has displaced. Cleanup cannot join two copies. | |
| [Small edits: split chunks, and deltas](finer-chunks.md) | A chunk that is edited in place is stored as fragments, under its usual key. 150 nights took 0.31 of the bytes for tables and 0.25 for an image. | Finer cuts by content; deltas against the parent |
| [One large file](large-file-limits.md) | The disk and the processors each rule out the aim for a first backup. | Its rewriting of segments, by [compaction](compaction.md) |
| [Saving a name once](saving-a-name-once.md) | The log has as few bytes of a name's keyed hash as set it apart, and one site reserves at the other. | |
| [Objects as backups](objects-as-backups.md) | Order alone hides an overwritten version, two nodes keep a bucket's names in memory, and parts are cut again at their seams. | |
| [The S3 endpoint](s3-endpoint.md) | A second program on versitygw, which follows ceph/s3-tests where two suites disagree. It lists what remains. | |
| [Abandoned S3 writes](abandoned-writes.md) | The endpoint looks at the connection, and the gateway compares the dates of signatures. It lists the gap that remains. | |
| [The Windows client](windows-client.md) | Reserved attributes, streams as `user.NAME`, the change journal's number for each file, and a second process that removes shadow copies. | |

## Restores

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [Where a rollback may delete](rollback-places.md) | Only in the folder that was saved, or in a copy of it. | |
| [Staging](restore-staging.md) | Files are built inside the destination, and a resume hashes them. There is no journal. | How it overwrites, by [outage day](outage-day.md) |
| [A stopped restore only rolls forward](restore-rolls-forward.md) | What is in place stays unless the backup is gone, and exit 0 means all of it. | |
| [Restore speed](restore-speed.md) | One writer at a time in each file. | For large files, by [direct writes](large-file-limits.md#the-restore-missed-narrowly) |
| [Why a large restore seemed slow](restore-of-a-large-file.md) | The virtual disk slows tenfold after 7 GB of new data. The code had not become slower. | |
| [The restore storm](restore-storm.md) | No restore asks the index, and critical ones hold the others back. | Its way of reading, by [restoring by pack](restore-by-pack.md) |
| [Restoring by pack](restore-by-pack.md) | The client plans by pack, and disks read whole shards. | |
| [Reading pieces from their holders](reading-by-pieces.md) | A large restore joins its chunks itself, so each byte travels once. | |
| [Using a backup without restoring it](mount.md) | One open backup under `mount` and `nbd`, with direct I/O, and read-ahead in the tree's order. | |
| [Outage day](outage-day.md) | The client runs a recovery plan, and rolls back in place. | |

## Locks, erasure and retention

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [What a backup leaves out](what-a-backup-leaves-out.md) | No backup stands in for one that holds more. | Its comparisons across a series, by [lines](lines.md) |
| [One admission](admission.md) | Every way to become a backup passes each guard that does not spare it by name. | |
| [Keeping the last good backup](last-good-backup.md) | Each backup is judged against one predecessor, by content, and again if its place changes. | Its choice of that predecessor, by [lines](lines.md) |
| [One S3 request, one commit](one-request-one-commit.md) | The log refuses a commit whose bucket has changed, or whose multipart upload has ended. | |
| [Changes at two sites](two-site-changes.md) | Intent, decision and outcome. Refusals and tombstones are logged, and kept. | |
| [Countdowns](countdowns.md) | A lock counts the cell's logged ticks, so it never ends early. | |
| [Key slots](key-slots.md) | Key shards lie in one file of slots that are overwritten in place. | |
| [Parking](parking.md) | One site keeps a backup in a table of its own, and commits it by the usual steps when the other is back. | |
| [Holds and revocations at one site](one-site-holds.md) | A lone hold is a row that each removal is judged by, until an ordinary hold takes its place. | |
| [Redaction](redaction.md) | The servers swap the copy for the original in one change, and close cases. | |
| [When two changes of policy clash](policy-clash.md) | A change is compared by the name of the last edit, since restarts also raise the revision. | |
| [A model of the last copy](last-copy-model.md) | A seeded test of policies, written from the manual alone. It finds EX1 to EX6 in 0.8.0, and found LC1 and LC2. | |
| [Expiry by witness](expiry-by-witness.md) | A backup stays unless a later one is shown to replace it. Pairs that no record covers are compared as the expiry falls due. | |
| [Retention policies](retention-policies.md) | A period keeps its first complete backup, and not its last. | |
| [Audit events](audit-events.md) | The twin keeps each change's event with its verdict. | |
| [Archives](archives.md) | Sealed chunks are copied in the order of their refs, under ordinary holds. An imported ID recalls its origin, and policies plan with and without the imports. | |
| [What an import may add](what-an-import-may-add.md) | Each backup is judged at its commit by the cluster that it enters. Archives carry the forebears of redacted copies, and a damaged backup gets a copy beside it. | |
| [Quotas](quotas.md) | A cheap upper bound, and a measurement only when that would refuse. | |

## Jobs

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [Comparing a job only with itself](lines.md) | A line is the backups of the same paths and filters, and its first is compared with donors. | |
| [Choosing between a source's jobs](choosing-between-jobs.md) | No command picks a job in silence: a read names the others, and the rest exit 2. | Its rules for names, single backups and rollbacks, by [one choice](choosing-a-backup.md) |
| [Choosing a backup in one place](choosing-a-backup.md) | One function without I/O chooses, and tests each candidate against the filter. | |
| [Giving stored dumps their jobs](jobs-of-stored-dumps.md) | Each site reads its own manifests and logs a local command, so no protocol is needed. | |
| [What a policy keeps and locks after an alarm](the-last-good-backup-shares-a-period.md) | The last good backup shares each period whose own backup may be bad. | |
| [Two edits of a job that could still expire its backups](edits-that-expired-backups.md) | Policies read the excludes of 0.6.0's records from their manifests, and `job set` refuses other data under a saved name. | |
| [When a job is due](job-schedules.md) | The agent and the report share one schedule, and a job keeps its earlier ones. | |
| [Requests for a run](requests-for-a-run.md) | One record for each pattern, which expires and passes over rebuilt machines. | |
| [Judging the night by what was saved](judging-the-night.md) | The report starts from the jobs, buckets and running lines. An agent's word only explains a miss. It takes half as long again. | |
| [A property test of jobs](property-test-of-jobs.md) | A model of the files and a control source judge alarms, expiry and `last-normal`. | |
| [What the rules for jobs cost](cost-of-lines.md) | On a busy host, a night with cleanup costs the nodes about a quarter less CPU, and a first night about 6% more. Real trees show no change. | |

## Storage and cleanup

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [Cleanup beside backups](cleanup.md) | Condemn in one cycle and reclaim in the next, with rescue through the log. No clock plays a part. | |
| [Coding packs](pack-coding.md) | Each chunk has its own parity, so a node compacts alone. | That small packs stay, by [compaction](compaction.md) |
| [Coding in one pass](one-pass-coding.md) | Runs of 128 KiB stay in the cache. Coding is 1.3 times as fast, which is about 1% of a backup. | |
| [A geometry for each pack](pack-geometry.md) | The stores take the erasure code from each pack. | |
| [Wide packs](wide-packs.md) | Large packs are 8+2 in cells of twelve. A cell that cannot place ten shards stores 4+2 under another ID, and recodes later. | |
| [The shard store](shard-store.md) | Shards are appended to segments, and synced in groups. | That segments are only rewritten, by [compaction](compaction.md); its start, by [the table of places](starting-a-full-disk.md) |
| [Starting a full disk](starting-a-full-disk.md) | A saved table says where each shard lies, and the files have the last word. | |
| [Compaction and merging](compaction.md) | Erased bytes are zeroed in place, expired ones wait, and small packs are merged. | |
| [The index](index.md) | A hint in hash partitions, which waits for no disk. | Its hubs and routers, by [catalog cells](catalog-cells.md) and then by [hubs that write behind](index-hubs.md); its storage, by [one store](one-store.md); its healing, by [a journal](index-journal.md) |
| [The index's hubs](index-hubs.md) | One node at each site settles races from memory and feeds the owners in batches. A hit loads its pack's table. | |
| [A replica's state](replica-state.md) | Hashed layers in memory over Pebble. | Its reading at start, by [one store](one-store.md) |
| [The routine check](routine-check.md) | Bounded batches from a cursor in the log: the new backups, and a share of the sources each day. | |
| [Sums, and the cost of a new disk](sums.md) | The state machines keep digests of ranges and counts of keys. A new disk costs a quarter of what it did, and missed a fifth. | |
| [A report that skips old backups](abridged-report.md) | Nodes list a few of each job's old backups and count the rest, from summaries that are checked against the sums. | |
| [Refills of the index](index-refills.md) | A few late records made whole sites publish their packs again. They are now sent again first. | |
| [The index's upkeep](index-journal.md) | Kept digests, a journal and a paced cursor replace the scans. A refill begins with critical backups. No erased name outstays its deadline. Reclaiming costs about a third, and misses its aim. | |
| [A sweep of two billion chunks](two-billion-chunks.md) | The fill got to a quarter. That was swept in 96 s with a host lost and no backup failed, but the p99 far more than doubled. | |
| [One store](one-store.md) | The cell's layers hold the index too, and a large store is checked after it opens. | |

## Failures and scale

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [Keyed records at two sites](two-site-records.md) | Intent, decision and outcome, over records that merge by one rule. A cancellation is a write. | |
| [Old and empty disks](old-disks.md) | Every start assumes an old disk. Cells have seven voters, and nodes keep high-water marks. | |
| [Histories that cannot be merged](histories-that-cannot-merge.md) | A merge that would drop a secret, or nodes that a site runs on, is refused. | |
| [Catching up from the twin](rebuild.md) | A cell that was wholly down compares itself with its twin before it answers. | |
| [The tiebreaker](tiebreaker.md) | A folder outside both sites gives a replacement its turn, and the nodes check the claim. | |
| [Choosing a node](client-failover.md) | The client races connections after a delay, and never sends one call to two nodes at once. | |
| [The nearer site](nearer-site.md) | The connection that a client makes anyway measures one site, and its cache answers for the other. | |
| [One broken link](broken-links.md) | Calls between two cellmates take a detour through a third. | |
| [Room for repair](room-for-repair.md) | Taking over a dead node's shards leaves a tenth of each disk to backups. | |
| [Repair beside clients](repair-beside-clients.md) | Repair gets the time that clients leave free, and packs with no parity left go first. | |
| [A refill over a thin link](refill-over-a-thin-link.md) | The bytes asked for follow the delay that they cause. On a thin link they are parts of chunks. | |
| [One source's many backups](sources-take-turns.md) | They take turns to send while the nodes are busy. | |
| [Sharing the link between the sites](the-link-between-the-sites.md) | Large packs cross in pieces, within one window for the site. A node whose piece was quick sends whole packs. | |
| [Busy disks](busy-disks.md) | Shards go in steps of a few seconds, give way to the log, and have no deadline while their disk advances. | |
| [The door](the-door.md) | Nodes promise a wait and take on what they can finish. Clients move on evidence. | |
| [A node killed or paused at the peak](failover.md) | Stale index entries cost more than the election. In a rush a silent node is given up sooner. A paused entry node costs about 1 s. | |
| [Stalls and overload](stalls-and-overload.md) | Nodes ping a silent one side by side, and repair gives way to clients. | |
| [Slow nodes](slow-nodes.md) | Ordinary calls show a suspect, which its cellmates then probe. Half must agree. | Its probes, by [slowness as routing](slowness-as-routing.md) |
| [Slowness as routing](slowness-as-routing.md) | One watch of the whole cell finds starved and freezing nodes too. Spares are rationed, and seats stay. | |
| [Demotion on noisy hosts](noisy-hosts.md) | Probes have a budget, a demotion hangs up on nobody and moves no seat, and a late call leaves rather than races. | |
| [Floods of handshakes](floods.md) | A starved client does not take its own delay for a node's silence. | |
| [A thousand nodes](thousand-nodes.md) | Convoys and a lazy log for large clusters. The night missed its aim. | Wholly, by [catalog cells](catalog-cells.md) |
| [Jobs](jobs.md) | Agents call at a pace that the nodes set, and their word is kept only in memory. | Its `job run`, by [requests for a run](requests-for-a-run.md); the parent of a second job, by [lines](lines.md#the-parent) |
| [The full stand-in](full-stand-in.md) | On 128 hosts, one index hub and then one starved host set the pace. | |
| [Where the time goes](where-the-time-goes.md) | At full size the hosts are two fifths idle, and every step is slow. Demotion flaps there. | |
| [Refsets as differences](refsets-as-differences.md) | Chains of up to 15 differences take 0.17 to 0.23 of the bytes. Earlier refsets are refiled in the background. | |
| [Sizing a hospital](sizing.md) | The arithmetic for 52,000 machines and 60 PB. Space sets the number of nodes, and the index their memory. | |
| [Saved marks](saved-marks.md) | Voters keep each generation's union in files, and the log has their checksums. | |
| [Entry nodes by host](entry-nodes-by-host.md) | They are dealt over the hosts, and a starved host's nodes step aside. The night gains 1.2 to 1.4 times, and not two. | |
| [Separate machines](separate-machines.md) | Leaders are spread over hosts. Calls grew with the square of the cells. | Its fronts and lingering, by [catalog cells](catalog-cells.md) |
| [Catalog cells](catalog-cells.md) | One mode at every size, and few cells take the backups. | Its figures for one machine, by [quiet cells](quiet-cells.md) |
| [Quiet cells](quiet-cells.md) | Cells that only hold packs give way to the night. A thousand nodes cost 1.6 times the CPU of 16, and still miss their aim. | |

## Connections and operation

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [The format level](format-level.md) | Every frame between nodes carries a level, and a node stamps its folder before it reads on. Clients before 0.5.0 are refused. | |
| [The transport](transport.md) | Frames of our own over TLS. gRPC cost too much CPU. | Its session tickets, by [resumed sessions](resumption.md) |
| [Certificates](credentials.md) | The cluster's own date judges expiry, so no clock stops a restore. | |
| [A second person](approvals.md) | An approval is a keyed record, used before the act that it allows. | |
| [Noticing ransomware](ransomware.md) | The gateway counts what a backup replaces, and compares that with its habit. | Its one habit for all jobs, by [lines](lines.md) |
| [Changing the master secret](master-secret.md) | The authorities stay, and a certificate needs the new secret's proof or a listed key. Keys get fresh shards. | |
| [What is done under a replaced secret](void-under-a-replaced-secret.md) | A copy of the map or the records that has never heard of the secret in force is void. | |
| [Resumed sessions](resumption.md) | Ticket keys are random, one site's own, and only in memory. | |
| [Monitoring](monitoring.md) | The report is made from listings, so a commit pays nothing for it. | Its verdicts, by [judging the night](judging-the-night.md) |
| [The package](package.md) | What installing it and running its units found. | |
| [The client package](client-package.md) | A build tag leaves the server out. | |
| [Away from the office](away-from-the-office.md) | The client uses CONNECT, and learns from its own dials which nodes are open. | |
| [Development clusters](dev-clusters.md) | Locked files name the nodes, and faults come by a file and a signal. | |

## Code, checks and figures

| Decision | Outcome | Replaced |
| --- | --- | --- |
| [What the fixes of 0.7.0 cost](cost-of-0.7.0.md) | The night is a quarter longer, and takes half as much CPU again. | |
| [One of each mechanism](mechanisms.md) | One batcher, load meter, retry policy and buffer pool. The aim for timers was met only in part. | |
| [One way to start](one-way-to-start.md) | One function prepares every long-running program, and the timer no longer stands down. | |
| [Runtime tricks](runtime-tricks.md) | Each was taken out in turn. Only the timer slack and Pebble's test-only scheduler paid, and stay. | |
| [The history check](history-check.md) | Recorded requests are judged by the manual alone. It lists every bug that it found. | |
| [Simulation](simulation.md) | Whole nodes run on simulated time under the history check, and a model checks cleanup. | |
| [The wider simulation](wider-simulation.md) | Old, empty and returning disks in part of a cell, and every seed that failed. | |
| [The recorded check](recorded-check.md) | An independent check of [0.4.0's promises](promises-0.4.0.md) and [0.6.0's](promises-0.6.0.md), with its changes and every run. A tester's [verdicts for 0.7.0](promises-0.7.0.md) stand apart. | |
| [Checks of 0.8.0](checks-of-0.8.0.md) | Four runs of the recorded check, with 48 faults and 44,567 requests, and the 329 scripts of earlier bugs. Each failure has its cause, or says that it was not found. | |
| [Checks of the new commit path](checks-of-the-new-commit-path.md) | Six runs of the recorded check, 246 seeds of the simulation, and trials where features meet. One wrong answer was found and fixed, and one slow restore was not traced. | |
| [Checks of differences and rotation](checks-of-differences-and-rotation.md) | Fourteen runs of the recorded check with 225 faults, four of them upgrades, and an audit of what is written below level 4. Nothing was lost, and four runs kept a few chunks twice. | |
| [The record of 0.8.0](record-of-0.8.0.md) | The check after the last fix: 318 faults and 76,194 requests with no loss, each lesser violation, the scripts of earlier bugs, and [a verdict for each promise](promises-0.8.0.md). | |
| [Changed tests](changed-tests.md) | Whether each test that a fix changed is as strict as before. | |
| [Power loss](power-loss.md) | File systems that are shut down under load. | |
| [The manual's warnings](warnings.md) | Each was read for a wrong result, a loss or a leak that it excuses. Twelve did in 0.5.0, and eight more in the pages of 0.6.0. | |
| [Following the manual](following-the-manual.md) | A model that was new to Lockvault installed a cluster, lost each site and replaced it. All data came back, and the manual was mended in eleven places. | |
| [What the fixes cost](cost-of-the-fixes.md) | A night of small backups takes a fifth longer than with 0.4.0. | |
| [The tests' time](test-time.md) | Less building and waiting. The suite takes 13 minutes on two cores, and missed ten. | |
| [Flaky tests of whole clusters](flaky-cluster-tests.md) | Packages that mount have their own namespaces, and the rig waits for what it had assumed. | |
| [Flaky tests outside e2e/](flaky-simulated-tests.md) | How they were hunted, each cause with its rate, and which values are near their bounds. | |
| [Reviews](review.md) | What models that had written none of the code found in it. | |
| [Timing every command](command-times.md) | Which commands grew with the store, and what was done. | |
| [The figures of 0.8.0](figures-0.8.0.md) | Every run beside 0.7.0, and each aim beside its figure, its floor and what bounds it. Most aims of the night are missed. | |
| [Figures from before 0.8.0](figures-before-0.8.0.md) | The measurements that the manual had of earlier releases and builds. | |
| [The figures of 0.6.0](figures-0.6.0.md) | Every run beside 0.5.0's. The night costs the nodes 65% less CPU in a young store of 1,000 nodes and 25% less on 16, and misses its aims. On a noisy host, 16 nodes were slower than before. | |
| [The figures of 0.3.0](figures-0.3.0.md) | That release's measurements, with their aims, seeds and misses. | By [today's figures](../docs/figures.md) |
| [Doubt about disks](doubt-about-disks.md) | Nothing is destroyed for what lies on a node that may be on the wrong disk. A stamp tells which those are, and each holder proves a secret's successor before it destroys its shard. | |
| [Full links at the client](full-links-at-the-client.md) | A silence proves nothing while the bytes that do come crawl. Pieces and connections follow the rate of one connection. | |

## Bugs

Each bug has a page of its own, listed in [bugs/](bugs/README.md).

[leads/](leads/) has what was suspected, each with its verdict.
