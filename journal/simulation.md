# Simulating both sites from a seed

## The problem

The rules R3 to R15 close races that need three or four things to go wrong in one order. Tests on real processes reach a few thousand such orders, and cannot replay one. [docs/simulation.md](../docs/simulation.md) says what the simulator checks and how to run it. All times here are from a heavily shared machine.

## Design

There were two ways, and each has a blind spot, so both exist.

- **Real services under `testing/synctest`** (`internal/node`). Nothing is restated, but Go's scheduler and `select` are not seeded, so a failure does not replay. A seed has about 38 backups and takes 4 CPU seconds.
- **Real state machines under restated drivers** (`internal/sim`). A seed has about 31 commits and 58 faults, takes 0.17 CPU seconds, and replays exactly. Drivers are `iter.Pull` coroutines, so they read like the services that they stand for, and a crash is just never resuming one.

The simulator calls the product's own `catalog.Apply`, `packdir.Apply`, `cleanup.Apply`, everything in `catalog/protocol.go` and `adopt.go`, `Silent`, `Due`, `SecretOpen`, `packdir.Sweeps`, `claim.Judge`, `cleanup.Unions.Mark`, `gateway.GrantSigner` and `gateway.Rights`.

**It restates** the order of steps in: the gateway's query, put, checkpoint and commit; twin's join, relay, change, finish, lease and tick; the clock probe; the cleanup coordinator and its drain; key upkeep and repair; storing and trimming a pack; and the comparison with the twin after a restart. It has no batching, no tree, no refs given ahead and no race between writers of one chunk. The log is a model of `rsm.Log`'s contract. It is kinder than the product in one known way: a replica that trims by an old record spares chunks written again since.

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

Each of the first four has a regression test. The simulator restates the second fix, so only the gateway's own test guards it.

## The simulator's own mistakes

- Seed 1192 of the first 1,500 lost a chunk: a repeated registration brought back a trimmed pack. The restated driver lacked a guard that `packs.placeOnce` has, which returns early for a known pack. It has it now, and stored chunks carry the index at which they were written.
- Seeds 2906 and 8480 of 10,000 failed the check after the calm. In 2906 a fast clock had dated a lock so that the backup expired 0.6 s before the check, and its key was still being destroyed. The check now passes over an expiry that has only just fallen due, and the last check demands that it ends. All 10,000 seeds were then run again, at 4a2d906, and pass.

## Does it notice?

Five bugs are planted in the drivers for good, one for each promise; each is caught within 14 seeds. The product's code was also broken on purpose, with `go test -overlay`:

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

## Seen while reading

Two gaps lay outside what the simulation models. Both are closed: an upload's reads of an erased parent
([upload-protocol.md](upload-protocol.md)), and the shards of earlier secrets ([key-slots.md](key-slots.md)).
