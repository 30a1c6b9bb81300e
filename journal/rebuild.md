# Catching a cell up from its twin (R8, R16)

## The problem

A cell whose disks were all emptied founded a new log and answered "no such backup". One whose disks were all
rolled back served erased backups, forgot locks, and marked from that state. The poll of R16 cannot see either:
every node agrees.

## How a cell finds out

| Option | Verdict |
| --- | --- |
| Each twin logs the other's log position with every change | Not built. It adds to the night's hottest path, and a cell that serves reads alone after a rollback soon passes the old position again. It would also only say that something is missing. |
| Refuse to found while the twin has a history, and copy a snapshot | Not built. It covers only empty disks, and a snapshot is full of one site's own run time, log indexes and key holders. |
| Compare on every start of the whole cell | Built. The twin lists 25 bytes for each ID, and the cell asks for the records that are further on. |

One merge serves empty, rolled-back and merely restarted cells, and both twins may run it at once, because an ID
only moves forward. So it runs at every power cut instead of once in a disaster. An empty cell may found its log
at once; what it may not do is answer. A node skips the comparison if another member of the same term has been
running all along.

Three traps, all found by reading the protocol:

- A home that is behind reuses a sequence number, and the twin answers by repeating its decision on the *old*
  intent. A proposed expiry would be granted by the decision that had extended the lock. So nothing but the
  comparison crosses the link until it is done. One wrapper around the peers does that for every service.
- A home that forgot a commit times the upload out, and then holds a tombstone for a committed backup. An
  abort's tombstone therefore loses to a backup; any other wins.
- Cell 0 forgets the cycle's number, and other cells answer a repeated number with the marks that they took
  before. Old marks used twice condemn and reclaim. The cell now asks the others for the newest cycle before it
  marks, and makes every condemned slot live, since it may also have forgotten rescues.

Uploads that the cell has forgotten are ended at their home. Copying them would mean inventing the epochs that
they were promised.

## A twin that answers, but cannot be compared with

The comparison needs the twin's leader. After a second without one, the cell served reads alone. So a rolled-back
cell restored an erased backup while the twin's nodes were up and knew better, and it went on doing so while each
slow try at comparing ran (`TestR16_ARolledBackCellHeedsATwinThatHasNoLeader`).

| Option | Verdict |
| --- | --- |
| Wait longer | Any limit is wrong for some twin, and every restart with the other site lost would pay it. |
| Stay closed while any node of the twin answers | Three surviving nodes of a ruined site would close the good one for ever. |
| Ask the twin about each backup as it is opened | Leaves listings wrong, and puts the link on the restore's path. |
| Adopt from the furthest node that answers, with no quorum | Built. What a node has applied was committed, and the merge only moves forward, so an old answer does no harm. The cell closes while it copies, and asks again before each try at comparing. |

It does not replace the comparison, since one node may lack the newest changes. The first version failed its test:
a node applied its log only once Raft had started, so one without a quorum knew only its last flush. A node now applies
what its log shows to be committed as it opens.

A single comparison had a second hole. A node of the home may hold the twin's "done" while the twin is rolled
back, restarts and compares. The home then settles a lock that the twin has forgotten
(`TestR16_ADecisionThatTheTwinHasForgottenIsAskedForAgain`). Comparing again on a timer would only shorten that,
and would miss it once a later change had raised the twin's sequence number. Cancelling the home's open intents
could race with a late copy of one. So a comparison now moves them into a new round, and a decision counts only in the round
in which it was asked for. Either the home had settled before and the comparison sees it, or it asks again.

## Keys after opening, not before

R8 has keys copied before the cell serves. Here they follow, ahead of the packs. A missing key is "unavailable",
never a wrong answer, and no commit or erasure needs it. With 12,740 backups the cell opened after 1.2 s, and the
keys took some 4 s more.

## A cell that can never have a leader

With four voters emptied, or every voter rolled back under a newer learner, Raft is stuck for good. A timer
would also fire on an overloaded cell and throw a copy away. So the test is on evidence: every member answers,
twice, none has a leader, and the intact voters are too few or too old. And only if the twin is complete.

Starting from the best surviving log and then merging would spare copying the packs again. It was not built:
with that many disks gone, most packs are unreadable here anyway.

## Bugs that the tests found

Both came from rolling four disks back to the history before such a restart, while three nodes ran on in the
newer one.

- The leader shared the backfill out, and a node of the other history found the pack in *its* directory and
  reported success. Status was healthy and two backups were unreadable at that site. A pull now starts with a
  barrier. The case also showed that four and four could each have had a quorum; a history now needs more than
  half of the members while another is present.
- Old disks listed a pack that the twin had reclaimed, with too few shards left. It counted as lost until
  cleanup came round. A cell that was behind now asks for two cycles.

And one from reading: at first a cell that was behind waited for every other cell's cycle before it opened. After
a power cut with one cell dead for good, cell 0 stayed read-only and so refused the change of map that replaces
the dead one. Now only marking waits.

## Replacing and resizing

Replacements get new node IDs, and IDs are never reused. Then "not in the map" shuts out a removed node, a
replaced cell and a replaced site alike, and a client with the new map refuses an old node at the handshake. The
cost is that a client with an old map cannot talk to the new site until the survivor has given it the new one.
Commands only change the map; leaders drain, enlist and dismiss, so an interrupted command leaves nothing half done.

## Rates

The runbook has the present figures. The first version copied 10,115 small packs in 18.6 s (540 a second, load
average 400), with 8 in flight for each node. With 64, bounded by 32 MiB a node, 5,257 took 1.3 s (load average
110), so some of that gain is the quieter machine. The first run also showed routine key repair racing the backfill
for the same keys, and the index 138 entries short of the twin's, we think because its purge met packs that had
not come yet. Both now wait for the backfill, and in the second run the two indexes were of one size.

## Left open

- A rolled-back cell that can reach no node of its twin restores what it has. [old-disks.md](old-disks.md#a-whole-cell-on-old-disks) shows why.
- A superseded site stops only once it hears from the survivor.
