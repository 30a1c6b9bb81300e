# Simulating both sites from a seed

## The problem

The rules R3 to R15 close races that need three or four things to go wrong in one order. Tests on real processes reach a few thousand such orders, and cannot replay one. [docs/simulation.md](../docs/simulation.md) says what the simulator checks and how to run it. All times here are from a heavily shared machine.

## Design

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
