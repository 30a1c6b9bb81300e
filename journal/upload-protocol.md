# The upload protocol

## The problem

52,000 backups in 5 s on 32 cores is 3 ms of CPU for each, client included. With 2,048 at once, it is also a mean
latency of 197 ms, over a 20 ms link. The first design was counted on paper before any code:

| Step | Link round trips | Estimate |
| --- | --- | --- |
| Begin at both sites | 1 | 30 ms |
| Query, with claims | 1 | 25 ms |
| Put: flush, then publish to the index, then claim the winners | 2 | 55 ms |
| Tree chunks | 1 | 35 ms |
| Intent, decision, outcome | 1 | 50 ms |

That is 195 ms on an idle cluster, so it could not meet the aim under load. It also needed gateways to remember
each upload's refs, or to read pack tables, to enforce R4.

## Decisions

**Grants instead of gateway state.** Query and Put return a signed token: these refs, live after these cycles. The
client hands them back. Any node can then take the next call, a large upload stripes over the cell for free, and a
dead gateway loses nothing. The cycle in a grant also settles R12: a grant from before the upload's epoch is
claimed again, and no other is.

Rejected: proving each ref by its chunk key, which needs a pack table read for every ref outside the parent.

**The exact refset at commit.** The first design committed a superset and narrowed it later. Narrowing needs the
key, the tree and another log entry at each site, which about doubles the cost of a small backup. With the tree
as one sorted stream ([tree-format.md](tree-format.md)), a small tree is one chunk that the gateway has just opened
anyway. A large one costs a read of the tree, about a thousandth of the data, and an unchanged root costs nothing.
The price: a commit's time grows with the tree, not with the change.

**No Begin at all** was worked through and dropped. A gateway could hold an epoch for many small uploads, if
every backup stayed a root for one cycle after its erasure. It saves two of five log commands, but makes `gc --wait`
one cycle longer and needs a second path, with its own safety argument, for long uploads.

**The twin's Begin and the key's shards go in the background.** Only a claim or the commit needs the twin's epoch.
An open upload counts as having opened any secret of its ID, so shards need no log entry of their own, and a commit
that is repeated on another node just makes a fresh key.

**Publishing during the flush.** The index then names packs that are not registered yet, so a claim that misses a
young pack is repeated for a while. Giving up costs a duplicate, never data. Under heavy overload it does give up:
the baseline kept 57 duplicates among 4,456,300 chunks after cleanup.

Removing those afterwards was considered and not built. The index knows them, but each copy's ref is written into a
committed tree, and changing a tree makes a new backup. The other way is a record that forwards one slot to another. Marking
would have to follow it across cells, a claim would have to rescue both ends, and both sites would have to agree on it
before either dropped the bytes. That is a new rule in cleanup's safety argument, for 13 chunks in a million.
They go when the last backup that uses them does.

**Refs ahead of the flush** (094e2de). Timers in the gateway showed a small backup waiting about 80 ms for its Put
and then about 75 ms for its root's pack, of about 260 ms in all. Two designs would join them:

| Design | Verdict |
| --- | --- |
| Send chunks and root together, and let the gateway patch the refs in | One call fewer, but the gateway would write trees, and the client's cache would need the result back |
| Answer the Put at once without a grant, and let the commit wait | Built. The tree code is untouched, and failure is safe, since ungranted refs cannot be committed |

If the chunks lose a race, the commit is refused and the client uploads again the ordinary way. That happens to
7-9% of backups on a first night at 0.4 scale, to 0.3% or fewer on the patch night, and to none on other nights.

Night 5 at 0.4 scale, three alternating runs on a quiet machine, together with fetching the parent's key while
Begin is logged and wider gaps between key batches:

| | Window | Nodes' CPU |
| --- | --- | --- |
| Before | 4.92, 4.37, 4.62 s | 110, 94, 96 s |
| After | 4.16, 4.26, 4.07 s | 88, 89, 85 s |

## What went wrong

Answering early broke an assumption made elsewhere in the same hour: that a Put's buffer is free once its handler
returns. For seven minutes of commits, small backups could store wrong bytes under good checksums. Three things
changed: the buffer is never reused, a checksum taken during R1's check now travels to the coder at both sites,
and `check --read-data` opens every chunk with its key.

## Two gaps at an upload's edges

**Reading an erased parent.** An upload reads its parent's tree with no lease, and its pin outlives the parent. So
it could read every chunk after the erasure was acknowledged. Each such read now starts with a barrier and needs the
parent to exist. A check of the local replica alone passes at a node that lags, as
`TestR15_AnUploadCannotReadAParentThatWasErased` shows. A lease would make erasures wait for backups. A client with its
parent in its cache reads nothing, so an ordinary night pays nothing. The pin stays: a running backup must commit the
files that it found unchanged.

**A Begin with no answer.** An interrupted client did not know its upload's ID, and `gc` waited five minutes for it. It
now sends the Begin itself in an Abort, to each site that left it unanswered. The node works the ID out and buries it,
so it does not matter which of the two arrives first (`TestR7_ABeginThatIsInterruptedLeavesNoUpload`). A gateway that
aborted when its caller went away could end an upload that a repeat at another node was using. A shorter timeout for
new uploads would fail clients that are only queuing.
