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

## The exact rules

[The runbook](../docs/runbook.md) has what an operator acts on. These are the fine cases, as of 0.8.0.

### The stages of catching up

A cell cannot tell from its own disks that they are current. So whenever four or more of its voters have restarted
together, it begins a new [life](../docs/cells.md#lives), and compares itself with its twin before it answers.
A running cell does the same if it finds that its twin has changes which it lacks, as when newer disks have been put back there.

| Stage | The cell | Clients |
| --- | --- | --- |
| Comparing | Copies the audit trail, backups, locks, holds and erasures that it lacks, and in cell 0 the credentials and cases. | Go to the twin. Uploads that the cell has forgotten fail cleanly. |
| Alone, once the twin has not answered for a second | Serves reads from its own quorum, and runs no cleanup. Before each answer it dials the twin's nodes, and adopts what any of them knows, even without a leader. An empty cell serves nothing, nor does one [behind its marks](../docs/runbook.md#old-disks-and-no-twin). | Restores and listings work, and the client [checks them](old-disks.md#answers-that-are-given-alone) with the other site. Changes, searches for an erasure request, and an ID that the cell has no record of exit 5. |
| Backfilling | Fetches keys, then packs. The newest backup of each job that ran in the last 30 days, and of each source, comes first, beginning with the sources of [critical policies](../docs/retention.md). Locked backups follow, and then the rest, newest first. | Backups commit. If one reuses a pack that this site lacks, that pack is fetched at once. The site lists what it has yet to copy as `copying`. `latest` still chooses such a backup, and its restore goes to the twin. Without the twin it exits 5, and names the newest that the site has whole. `check` exits 5 at this site. |

The backfill fits itself to the link between the sites, and needs no setting. It asks for more while calls to the twin stay quick, and for less once
they take 10 ms longer than usual, or a quarter longer on a long link. So backups go first. While they fill the link by themselves, each cell copies only one chunk at a time.

A copied lock runs for as long as it had left at the twin, so it may end late and never early. A policy
change that is waiting out its delay when cell 0 of the first site loses its log starts that delay again.

If every node of a cell answers, but too few still have their log for it ever to have a leader, the cell drops
what is left and starts as an empty one. It does so only while its twin serves and is complete.

A cell finds its twin even if that has been replaced since its disks or configs were written: the twin hands it the newer map.

### What a replacement checks

`site replace` and `cell replace` shut nodes out for good. So they first check that no last copy would be lost, which takes a while in a large store:

- Each surviving twin must have a leader. It must have every key and chunk that a backup needs, and be able to read them. It reads all its key shards, and its other shards [for a minute](../docs/runbook.md#if-the-survivor-proves-to-have-rot). A new cell that takes no packs yet is exempt.
- If any of the replaced nodes still answer your machine or the survivor, they must have no parked backup, and no legal hold or revocation that they took alone.
- If they answer your machine, they must know of no backup, erasure, lock, hold, policy, quota, credential, bucket, S3 key or job that the survivor lacks, as it may on images of whole machines.
- Every cell must answer at one site at least, since the check reads all the lists of backups.
- To replace the second site's cell 0 alone, one of that site's other cells must answer, if it has any. Otherwise each site could replace the other's during a cut.
- The site of the replaced nodes must have no backup that is [held back](../docs/locks.md#the-last-guard), since it has the only copy of that.

The survivor cannot tell a lost site from one behind a cut link, so the command also asks the old nodes itself, even under `--site`.
If the cut hides them from your machine too, the replacement goes ahead, and drops what that site took alone. So make sure first.
`site replace` says how many parked backups the lost site has, if it still answers. `--accept-loss` is audited as `accept-loss`, and `--yes` does not imply it.

Before a replacement, each surviving cell reads its shards for a minute, oldest first. In a large store only the copying reads them all, and `status` warns until then that the old disks must not be wiped.
The survivor looks for its lost chunks every ten minutes at least. Nodes that lend give no keys, which is why it reads all of those beforehand.

Clients find the new site through the survivor, and write it into their configs. A config that lies unused, like those that are kept with the recovery plan,
does not learn of the new site, so run `lockvault list` with each of them now. An old node that returns learns of its
replacement from the survivor, destroys its key shards of backups erased since, and stops for good. But an old node that
cannot reach the survivor can still serve old backups to a client that has not heard of the replacement. So keep the old hosts switched off. Once `status` is healthy, **wipe the old disks**, and any `key_dir`.

The new nodes of a replaced cell wipe the key shards that the old ones left in a `key_dir` on their host.

### Changing size

| Command | Does |
| --- | --- |
| `node add SITE CELL NEW` | Adds nodes to a cell, up to 16. They take their share of new shards and of the index, and [relieve disks that are nearly full](../docs/storage.md#when-disks-fill-unevenly). Spread them over the racks. |
| `node remove NODE...` | Moves the nodes' shards to the rest of their cells, and only then drops them. Refused if a cell would have fewer than 8, or fewer than 12 while it holds [wide packs](../docs/storage.md#wide-packs). |
| `node replace NODE NEW` | Both at once. The old node may be dead. If it runs, it takes new shards while too few others do. |
| `cell add NEW` | Adds a cell at each site. Once both halves run, it takes its share of new packs, and if it becomes a [catalog cell](../docs/scale.md#when-the-number-grows), of new sources and the index. Until then cleanup and `check` wait for it, so if a host of it never starts, use `node replace` or `cell replace`. `audit` leaves it out while it serves nothing. |

The secrets file must be writable, since the new folders are noted in it first. The command refuses a folder that overlaps an existing node's. It also refuses a host that has a node which this copy of `secrets.json` does not list, so use the newest copy. If you have swapped a failed disk for an empty one at the same path, just start its node again.

Stored shards move to a new node only from cellmates that are nearly full, down or leaving. Nothing moves to a new cell, and a cell cannot be removed. A source stays in the cell that has its backups.

If the rest of its cell has no room for a removed node's shards, it stays, and `status` shows how many it still has.
Nodes that are added to a full cell give room only once [shards have moved to them](../docs/storage.md#when-disks-fill-unevenly), unless they are six or more.

Nothing is called lost while a node that may hold it is only silent. If hosts are gone for good, replace their nodes. If those then stay `leaving` with shards that
do not move, run `lockvault node remove NODE... --accept-loss`. A running node also stays `leaving` while it has shards of a lost key, so stop it before you run that. The command is refused for a node that runs or is not leaving, and goes into the audit trail. Destroy their disks if they turn up: no erasure reaches them.

Each new disk takes the first port from the file's `port` that no other node has on its host. Two commands on the same secrets file wait for each other, using an empty `.secrets.json.lock` beside it.
Once the shape has changed, the original plan can no longer make configs. `--wait` shows progress until the cluster is healthy, and interrupting it changes nothing. Replacing a cell or a site asks first, unless given `--yes`.

Clients are upgraded after the nodes, because a node refuses a request that it does not fully know, with exit 5.
`upgrade finish` changes nothing while a node is down (exit 5) or still runs the old release (exit 1), and names those nodes. Run it with the new release, since the old one cannot tell that no node has been restarted.
