# Simulating both sites from a seed

## The problem

The rules R3 to R15 close races that need three or four things to go wrong in one order. Tests on real processes reach a few thousand such orders, and cannot replay one. [The simulation's page](../internal/tools/sim/README.md) says what the simulator checks and how to run it. All times here are from a heavily shared machine.

## The design now: whole nodes

The first simulator, [described below](#the-first-design-restated-drivers), restated most of the services. Every change to a protocol had to be made twice, and a mistake
in the real drivers could not show. Three designs were built and run:

| Design | CPU a seed | Backups a seed | Replays | `gateway` | `twin` | `keys` | `packs` | `index` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Real state machines under restated drivers (last at 44d965d) | 0.3 s | 76 | Exactly | 7% | 14% | 0% | 0% | 0% |
| Whole nodes with TLS between them (`internal/node`'s power cuts) | 6.1 s | 37 | No | | | | | |
| Whole nodes, calls carried by the simulation | 1.9 s | 27 | No | 88% | 90% | 85% | 74% | 91% |

The percentages are statements covered, without generated code, by 40 and by 100 seeds. The third design also covers 96% of `group`, 86% of `cleanup` and 84% of `rebuild`.

I expected Raft and Pebble to be what made whole nodes dear, and meant to put a model of the log under them. The profile said otherwise: 28% was
the index opening an iterator for each of thousands of empty partitions after a restart, and 21% was TLS handshakes. The first was a flaw in the
product, and is fixed. The second goes if nodes call each other's servers directly, which is also the place to lose and delay whole calls. So the log
stayed real. It is about a quarter of what is left, and the rest of the profile is flat. A wrapper makes it as unkind as its contract allows.

The clients, their record and its checker are the history check's, so what a promise means is written once. A check from outside alone is too blunt:
a reclaimed chunk shows only if its backup lives until compaction, and the other site mends it. So a watcher looks at the states too. It needs no
lock on the world, because simulated time stands still while it runs.

What it cost: a seed no longer replays, and has far fewer backups for its CPU. Against the first, every run keeps a trace. Each failure
below was explained from its trace, with no second run. Each seed has a process of its own, so a panic or a hang names its seed.

### Planted bugs

All 14 of the first simulator are still caught. They now alter calls and commands, since an overlay of the product's files would break with every edit to those.
The search skips plans that lack what a bug needs.

In the last search from seed 0, twelve fell within 150 seeds, the forgotten cut-off at 455 and the assumed pin at 906. That varies much from run to run.

Four lessons. The history check's own load gave two cleanup cycles in 20 seconds, because slow streams hold epochs, so most runs now have only small backups that are erased at once.
A forgotten cut-off escaped over a hundred fitting runs, since a case with redactions takes over five seconds; with cases that have nothing to redact, it fell to about the twentieth.
But each closing turns away all slow saves, and with that officer in every run the bugs that need a slow group hid. So only some runs have one.
And a planted bug that alters a message goes quiet when the message's type changes, so two of them run in every `go test`.

### What it found in its first hour

| Seeds | Bug | Fix |
| --- | --- | --- |
| 1 of 300 | A site on old disks that had forgotten a backup took over its tombstone, and acknowledged the erasure without a drain. A restore from before the restart could go on for up to 4 s. | A node vouches for such a removal only once it has run for a lease's length. |
| 2 of 100 | A twin went back to disks from the middle of an erasure that its home had finished. It never signed the receipt again. | A twin that is asked to sign finishes its part first. |
| 3 of a few hundred | A commit whose inherited chunks had been reclaimed was refused as unavailable. The client repeated it for five minutes, and held up cleanup and cases. | The refusal is final, and a folder is saved again at once. |

The first simulator could not have found these: it restated `finish`, had no receipts, and had its own client. The checker was wrong twice. It did not let a home on old disks
forget an unconfirmed commit whose client was interrupted, or went on to repeat it. Three alarms were the watcher's own mistakes.

After those fixes, 600 seeds at 5aea797 (16,247 backups, 640,555 logged commands), about 480 at 8a082c5 and 450 more broke no promise.

Seed 300002 of the kind `some` ended with a key shard of no backup at east, whose log had been lost. A small backup had joined four groups. West had logged three, and east copied their ends back.
Only the lost log knew the fourth, so R14 keeps its shards. The watcher excused such a shard only if the twin never logged the backup's ID. It now also does if only a lost log opened the secret's group. Seed 306141 of `keys` showed the same at west.
The trace does not name the shard's secret, so this is an inference. `TestR14_AGroupThatIsLostWithALogLosesItsShardsIfTheTwinHeardOfIt` stages both cases: only the unheard group's shards stay.

One alarm is unexplained. Under the planted bug about cut-offs, seed 437 found a chunk of an open upload's parent missing at a site, in a plan with old disks. Its trace was not kept, and 112 more
runs of that seed, without the bug, passed. My guess is a parent that the twin had reclaimed before this site could copy it, which the commit's claim would refuse. That is not shown.

## The first design: restated drivers

The sections from here to the long runs are about the first simulator.

There were two ways, and each has a blind spot, so both exist.

- **Real services under `testing/synctest`** (`internal/node`). Nothing is restated, but Go's scheduler and `select` are not seeded, so a failure does not replay. A seed has about 38 backups and takes 4 CPU seconds.
- **Real state machines under restated drivers** (`internal/tools/sim`). A seed has about 26 uploads, 50 small backups and 60 faults, takes about 0.3 CPU seconds, and replays exactly. Drivers are `iter.Pull` coroutines, so they read like the services that they stand for, and a crash is just never resuming one.

At first all drivers were restated. The simulator now runs all of `node/group` (97% of its statements in 32 seeds), `twin.Steps` (90%) and
`claim.Answer`, and the docs list what is left. That is still most of the code: it covers 10% of `twin`, under 10% of `gateway`, and none of `keys`,
`packs` or `index`. Those wait on batchers, tickets and timers, which a coroutine cannot stand in for. The way to more is the one that `group` took: put the
order of steps behind an interface, and leave the goroutines outside. The log is a model of `rsm.Log`'s contract. It is kinder than the product in one
known way: a replica that trims by an old record spares chunks written again since.

Some choices that paid:

- The size at which a refset is split is drawn from 1, 48 and 65,536 bytes. The product splits at 256 KiB, which no other test of a lost decision reached. This found the first bug.
- The index never forgets a chunk, there are only 40 distinct chunks, and leaders give drivers no grace. So rescues, misses and cancellations are common.
- Checking everything that shared a pack with a write took 29% of the time. A step now checks the IDs in its written keys, and everything if a directory has lost chunks.

## Bugs found

| Found by | Bug | Fix |
| --- | --- | --- |
| 17 of the first 60 seeds, and by reading | A commit whose refset travels in parts stayed `unconfirmed` for ever if the twin's decision was lost. Each retry began with a join, which a twin that has decided refuses. The backup could never be locked, held, erased or expired. | The join's refusal no longer stops the retry. |
| 4 of the first 60 seeds | A gateway whose replica lacked the upload's last checkpoint denied an honest commit, for good: the client had dropped those grants. | A denial stands only after a barrier. Otherwise the answer is Busy. |
| Reading | A repeated put with refs given ahead could leave a gateway remembering the try whose answer was lost. It denied the commit. | The answer is Stale, so the client starts again without them. |
| Reading | Destroying a key ignored holders that had left the cell. With two gone and two silent, an erasure was acknowledged with four shards intact (R15). | Departed holders count against the two that may remain. |
| The whole-node test hung in 4 of 24 seeds | A call waited for another's join on a mutex. That stops simulated time, and in the product a call could not give up. | A channel, and the call's context. |

Each of the first four has a regression test.

## The simulator's own mistakes

- Seed 1192 of the first 1,500 lost a chunk: a repeated registration brought back a trimmed pack. The restated driver lacked a guard that `packs.placeOnce` has, which returns early for a known pack. It has it now, and stored chunks carry the index at which they were written.
- Seeds 2906 and 8480 of 10,000 failed the check after the calm. In 2906 a fast clock had dated a lock so that the backup expired 0.6 s before the check, and its key was still being destroyed. The check now passes over an expiry that has only just fallen due, and the last check demands that it ends. All 10,000 seeds were then run again, at 4a2d906, and pass.

## Does it notice?

Five bugs are planted in the drivers for good, one for each promise; each was caught within 14 seeds, and within about 30 once groups had changed the seeds. Before groups, the product's code was also broken on purpose, with `go test -overlay`:

| Removed | Seeds that fail |
| --- | --- |
| A removed parent stays a root (R3) | 46 of 200 |
| A cycle touches a pack once (R11) | 23 of 200 |
| The countdown (R13) | 21 of 200 |
| An old grant is claimed again (R4) | 1 of 200 |
| A claim waits for its epoch's cycle (R10) | 0 of 2,000; 51 of 100 harsh |
| A refused request logs no intent (R5) | 0 of 2,000; 0 of 100 harsh |
| The sync of pack shards | The first seed of the whole-node test |

The miss on R10 is why harsh runs exist: a lagging replica catches up whenever it proposes, so it was seldom a whole cycle behind. The R5 guard seems to be a second line of defence, since every driver reads the refusal before it would carry the intent on, and the leader cancels it.

## Groups

The path for small backups was read against the rules, and then simulated. Reading found all five holes. The simulation,
which came after the fixes, found no more. It does find the first three when their fixes are taken out.

| Hole | Fix |
| --- | --- |
| Two copies of one Save could sit in one group. Each stored its own shards under the same name, and a read could get either, so an acknowledged backup's key could be unreadable at both sites. | A group seats an ID once, and the other copy is Busy. |
| A twin that restarted between a group's commit and its decision adopted the members as keyless, since they have no uploads. It destroyed their shards, and they were acknowledged with a key at one site. | Adoption keeps a wrap whose secret is open. |
| A home on old disks had forgotten a cut-off, and took a backup that had read a file before its case was closed. | Each comparison with the twin logs a cut-off. |
| Cut-offs were compared by log index, which a rebuilt log uses again. | A cut-off has a random token. |
| A late repeat of a cut-off then put its token back, which let in backups that a later one had shut out. | Tokens are added up. |

Bugs against the new rules are planted in `group.Cluster`, since the protocol is the product's. A wrong guess: the harsh runs would catch them. They
missed three of nine in 40 seeds, probably because long uploads hold cleanup back and the 40 shared chunks seldom die. Runs with only small backups, and slow joins from one
site only, let the other site's cleanup race ahead. In those, each is caught by 1 to 40 of 40 seeds. The rarest is taking the home's pin for the twin's.

The product's code was broken on purpose too, for 100 seeds of such a night:

| Removed | Seeds that fail |
| --- | --- |
| An open group keeps its secrets open | 97 |
| A member that is known already is refused | 61 |
| A pack from before the epoch is claimed | 51 |
| A Save is seated once | 32 |
| An adopted member keeps its key | 4 |
| A low guess is claimed again | 2 |
| The opening's parent is checked | 0 |
| A group pins its parents | 0 |
| An undecided group's tombstone is not adopted | 0 |
| A member is decided with its group | 0 |

A unit test catches each of the last four. The first two of them have a second line of defence. The twin does not pin an erased parent, so its refs are claimed.
And a group never renews its epoch, so the pin matters only for a slot that was condemned just before its parent committed. Spin finds that order at once.

Spin's exhaustive runs with a group have 28.1 million states, and 31.2 million when the slot is in its own pack. Neither has a violation, and each of the five dropped rules gives one.

## Long runs

| Test | Seeds | What happened | Broken promises |
| --- | --- | --- | --- |
| `internal/tools/sim` at f67d6c2 | 10,000 | 38.0 million logged commands, 585,565 faults, 286,698 uploads and 495,464 small backups saved, 1.8 million groups, 36,257 deaths at a group's steps, 3,986 restarts on old disks | 0 |
| The same, harsh, at 21a7c0f | 500 | 1.9 million logged commands, 25,037 small backups | 0 |
| The same, nights, at 21a7c0f | 500 | 1.5 million logged commands, 21,198 small backups, 500 restarts on old disks | 0 |
| The same, plain and nights, at 3a88273 | 500 each, from 20000 | | 0 |
| `internal/tools/sim` before groups, at 8c0ac2c | 10,000 | 26.8 million logged commands, 308,932 commits, 111,487 erasures | 0 |
| `internal/log/cell`, before groups | 103 | 4,120 steps of faults | 0 |
| `internal/node`, before groups | 48 | 288 power cuts under load, 1,803 acknowledged backups | 0 |

## Seen while reading

Two gaps lay outside what the simulation models. Both are closed: an upload's reads of an erased parent
([upload-protocol.md](upload-protocol.md)), and the shards of earlier secrets ([key-slots.md](key-slots.md)).

## The method

[The manual](../internal/tools/sim/README.md) says how to run these tests. This is what they do, as of 0.8.0.

| Test | Runs | Faults |
| --- | --- | --- |
| `internal/tools/sim` | Whole nodes, in one or two cells at each site, under the clients of the [history check](../docs/testing.md#the-history-check) | Lost and late calls; late and repeated commands; lagging replicas; power cuts on a node or a site; one-way cuts; wrong clocks; a site on old disks; and the [wider kinds](simulation.md#wider-kinds-of-fault) |
| `internal/log/cell` | One cell's Raft log, disk and store, on 6 to 10 nodes | Crashes that drop unsynced writes; rolled-back, empty and rotten disks; any number of disks put back and forward; partitions; lost, late and repeated calls |
| `internal/node/tests` | Whole nodes, with TLS between them, and the client library | Power loss on a node, a site and everything, which drops all or some unsynced writes; disks that return with other changes to the map and the cases |

A seed draws a plan, and plays 12 seconds of faults. Two runs in three have six clients that make and erase small backups, cleanup that never rests,
and at times an officer who closes cases over running backups. The others have the history check's people and machines, and four of its specialists.

The history check judges all that the clients were told, and makes its final demands. The simulation also looks inside both sites,
ten times a second and at each acknowledgement:

| Promise | Check from inside |
| --- | --- |
| Saved means saved twice | Both sites have an acknowledged backup. Four nodes at each have shards of a confirmed backup's key; on old disks, once `status` is healthy. |
| Locks hold | No lock's date goes back. |
| Erased means gone | At the acknowledgement no site lists the backup or can read its key, and no restore has a lease. A removed backup never returns. |
| Cleanup is safe | No site reclaims a chunk of a backup, or of an open upload's parents or checkpoints. |
| Listings agree | What one site lists as committed, the other lists, with the same manifest and refset. In the end all of a cell's nodes have the same state. |
| A refusal is final | A refused command changes no state. |
| Work resumes | No node stops or panics. After the faults, of eight small backups at once, only the four that are over their quota fail. Then no upload or intent is left, nor a stray secret that a log has heard of, and cleanup keeps exactly the chunks that backups reach. Each cell's sums are those of its records. In odd seeds the daily check runs every few seconds, and must end once more. |

With `-v`, a run prints how often each thing happened. From 500 seeds on, it fails if one of these never did:

- A group's node dies before and after each of its eight steps.
- The link is cut at a group's join and at its decision.
- A parent is removed before the opening, and between that and the commit.
- The epoch moves, or the group is ended, before its commit.
- A reply is lost: to a client, to a node, or from the log.
- The log refuses one member of a group.
- A site goes back to old disks.

`TestPlantedBugsAreCaught` plants a bug for each of the five promises and nine against the rules of groups, and demands that the right
check fires. A bug alters calls or commands on their way, so the product has no switch for it. `go test ./...` plants two of them.

### Wider kinds of fault

`-kind` adds one of these to a seed's faults. It also takes a list, or `all`.

| Kind | Fault |
| --- | --- |
| `mild` | Only this: one node at a time crashes or is paused. No client may get an error, and no backup may take over 2 seconds. |
| `cuts` | Links are cut inside a cell and between cells, also one way, while stewards change quotas, holds, credentials and policies. |
| `late` | Every client's calls may be held up, as those stewards and others make every kind of change. |
| `short` | A cell, or part of one, is switched off while backups are made. If three nodes are off and a fourth restarts, one comes back after 30 s. |
| `slow` | A node or two of a cell are up to 0.9 s late with each call and answer, among the ordinary faults. |
| `split` | Up to five nodes of a cell are paused, cut off from their site, or restarted together, again and again. |
| `some` | Two to eight disks of each cell of a site come back old or empty. The other nodes run on, restart, or are paused or down until later. One time in three the state folders are lost too. |
| `alone` | The same with the state folders kept, while the twin has no power or the link is cut. |
| `forward` | `some` again and again, with disks of any date, even from histories that the cell has left. |
| `keys` | The same, with a `key_dir` that never goes back. |
| `turns` | `some` at each site in turn. |
| `unmounted` | A cell starts at both sites with empty data folders and its `key_dir`, and later gets its own again. |
| `reshape` | Cells are added and nodes replaced, dead or alive, under the ordinary faults. |
| `regrow` | The same in a calm, and then `some` with disks that may be from before. |
| `replace` | A cell or a site is destroyed and replaced. |
| `away` | The link is cut or a site is switched off, again and again, while more clients park backups and hold them. In the end both sites must list, hold and restore all that was acknowledged. |
| `trees` | The ordinary faults in two catalog cells, with clients whose trees have several nodes. Most have a cache, and so save only what has changed. |

Any other kind than `mild` and `away` can end in `+park`, as in `some+park` or `all+park`. The link is then cut for a few seconds first, and clients park backups and hold them throughout.
What one site took alone may be missing or damaged only if that very site has since lost more than two disks of a cell. An officer then erases what is damaged, as [the manual says](../docs/site-away.md#a-damaged-one).

One seed in four of the kinds from `split` on has those stewards too. Those that lose disks or a cell also make the history check's two demands for [whole copies](history-check.md#the-method) in mid-storm.
`go test ./...` runs one seed each of `cuts`, `forward`, `mild`, `short`, `some`, `split` and `turns`.

### What is real

Nodes are put together by `node.RunOn`, as in the product, with Raft, Pebble and every service. Clients are the public library, over TLS.
No step of a protocol is restated. These parts are stood in for, through `node.Rig` and `node.Host`:

| Part | In the simulation |
| --- | --- |
| Calls between nodes | They go straight to the other node's server, with no TLS, frames or pings. |
| Peers' health | A node counts as down once a call to it has failed and it is out of reach. None is demoted as slow. |
| Disks | They are in memory, take no time, and lose unsynced blocks at a crash. |

### Limits

- The looks from inside can miss a state that lasts under a tenth of a second.
- Backups are small, so refsets seldom travel in parts. There are no rotten disks. The history check has those, on real processes.
- A site that has lost its high-water marks has its twin in reach.
- A paused node's calls are held, but its timers run.
- Nodes do not tell each other of a silent one. About one seed in 60 of `mild` fails with a stall of just over 2 seconds, perhaps for that reason.

### The model of cleanup

[models/sweep.pml](../models/sweep.pml) has one slot, two writers, a lagging replica and five cycles, at one site. One writer can be a group,
which may claim the slot or register its pack before it opens. [Spin](https://spinroot.com) tries every order, and finds that no slot is
reclaimed while a backup needs it. The script also drops each rule in turn, and demands that Spin then finds an order that breaks it.

```sh
models/check   # needs spin and gcc, several minutes and several GB of memory
```

| Switch | The rule that it drops |
| --- | --- |
| `PARENT_NOT_HELD` | R3: an open upload keeps its parent as a root. |
| `HOMES_PIN_TRUSTED` | R3: each site pins the parent for itself, and what it does not pin is claimed. |
| `NO_FINAL_CLAIM` | R4: a ref that was granted under an older epoch is claimed again. |
| `FENCED_MAY_COMMIT` | R7: an upload that has timed out cannot commit. |
| `NO_DRAIN` | R9: marking waits for the uploads of older epochs. |
| `ANY_REPLICA_ANSWERS`, `NO_RESCUE` | R10: a claim waits for its epoch's cycle, and rescues a condemned slot through the log. |
| `SWEEP_REPEATS` | R11: a cycle changes a pack once. |
| `RENEW_IN_ONE_STEP` | R12: no claim under the old epoch is left out of the checkpoint that ends it. |
| `GUESS_TRUSTED` | A group's claim under a guessed epoch counts only if the guess was no lower than the group's epoch. |
| `PACK_TRUSTED` | A pack that was registered before the group's epoch is claimed. |
| `PARENT_AS_READ` | The opening chooses the parent. The one that the client read may have gone since. |
| `GROUP_PINS_NOTHING` | An open group keeps its members' parents as roots. |
| `ENDS_BEFORE_DECISION` | The twin ends a group only in the entry that adds its members. |

The model leaves out old disks, and the roots that only spare more chunks, such as those of interrupted backups.
It is separate from the code, and nothing checks that the two agree. The tests do not need it.
