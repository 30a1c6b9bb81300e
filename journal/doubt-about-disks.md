# Doubt about disks

## The problem

A node that starts on an empty mount point looks like one with a new disk, and repair refills it. If the right disk then comes back, all that was written meanwhile is gone.
That is harmless where repair only adds. It loses data where upkeep also destroys: a key's old secret, a merged pack's members, and a shard that has moved.

[D32](bugs/D32-repairs-on-the-wrong-disks.md) chose better nodes for the new secret. A tester (a model) then lost up to 250 of 300 locked backups with another order of events ([KE1](bugs/KE1-rolling-start-destroys-keys.md)), and 140 of 500 with one slow host ([KE2](bugs/KE2-hedged-repair-destroys-keys.md)).
So no choice of nodes is enough. The rule has to stand where the shard is destroyed.

## The rule

What a node in doubt holds counts for nothing when something else is to be destroyed. A node that is not in doubt is on the disk that stays.
So each destruction leaves enough shards on disks that stay, and by induction the right disks always have one readable copy.

## Who is in doubt

| Option | Verdict |
| --- | --- |
| A node that has lacked its shards, as in 0.8.0 | Not enough. A node that is down for 20 s has all its shards moved away, and lacks nothing on an empty disk. It stays as a fallback. |
| Each disk's identity in the cell's log | It needs level 5, and the log itself goes back with the disks. |
| A stamp in the node's folders and in its state folder | Chosen. It needs no log and no format level. A count that rises hourly also shows old copies. |

The doubt is a countdown in the stamp, and runs by the cell's logged run time while the node is up. `node accept-disk` ends it. The request names the disk's random number, so it needs no ticket: a late one is refused by any later disk.

## Who closes a secret

| Option | Verdict |
| --- | --- |
| Refuse the switch unless four new holders are trusted | With five new disks no key could be repaired for a week. |
| The log marks the old secret as kept, and a new command closes it | It needs level 5, so clusters would go on losing keys until `upgrade finish`. The leader would have to search the catalog for such keys. |
| Each holder keeps its shard until it has opened the key with the successor, from trusted nodes | Chosen. Nothing in the log changes, except that `earlier` is not cut to four while it may be needed. The proof is a real read, so it also covers a bad write. |

It costs each holder of a replaced secret four fetched shards, in batches, and one empty call to each cellmate for each batch. Commits pay nothing.

## What I had guessed wrong

I took moves of pack shards to be safe, since they add a copy before they drop one. The test for a node that was long down then lost a pack at both sites in two runs of three.
The right disks still had the shards, and their first compaction dropped them, because the log named other nodes. Such a shard is now retained, cut like any other so that it keeps no erased bytes, and handed to its heir if that lacks it.

I also took the log's seats to matter only with six wrong disks. Four are enough if all four vote ([KE8](bugs/KE8-seats-and-shards-on-wrong-disks.md)).

I had a leaving node wait until it kept no replaced shard. The history check then hung: it empties disks, and later replaces a node, as the runbook of 0.8.0 allows. So a removal does not wait for the doubt to end.
I then let the node take those shards with it, which put erased keys on removed disks ([TK6](bugs/TK6-removed-nodes-keep-erased-keys.md)). It now destroys them as it leaves.

I trusted every node that remembered no stamp, as a new one. An upgraded node remembers none either, and nor does one that has lost its state folder ([TK2](bugs/TK2-upgrade-onto-empty-folders.md)).

## What the machine itself cannot tell

An image of a whole machine has a stamp that matches its state folder, and a node that comes from 0.8.0 has no stamp. If either had been down long enough to lack no shard, it was trusted. In tests of both, a site was left with two or three shards of a key.

| Option | Verdict |
| --- | --- |
| The leader notices that a follower has lost entries which it had acknowledged | Only reasoned. An election forgets that, and a rolling restart has elections. |
| Each node's count in the log | Only reasoned. It is an entry for each node every few minutes, and it goes back when most voters do. |
| The nodes of a cell remember each other's counts | Chosen for images, from level 5. One cellmate that has not gone back is enough. The same messages say who is in doubt, which [placement](bugs/WD1-backup-made-on-wrong-disks.md) and `erase` need. |
| Doubt every upgraded node | Only reasoned. Each upgrade would stop merging and rotations for a week. |
| Compare an upgraded node's log with the packs that its own mark has counted | Chosen for upgrades, at any level. Commits would not do, since other nodes raise that count ahead of the log. |

After a crash a node does not know that its last entries were committed, so the comparison allows for them. I first allowed 64 packs for each entry, and the test's old copies passed. It now allows one for each command of the pack directory, which is exact.

At first the twin's word raised doubt too. A whole site on images then kept the keys that a rotation had replaced, and `TestR32_NodesOnOldDisksCatchUp` failed. Such a site's disks match each other, so I kept the test and narrowed the rule.

The counts cost each node eight calls and about eight small synced writes in five minutes. After a start it is not trusted until three cellmates have answered. Commits pay nothing.
The tests are in `node/tests/wrongdisks/images_test.go`, and all but the control fail without the change.

## Limits

- A node that an operator removes destroys its shards of kept secrets, so the right disks may then have too few. [One that is down](bugs/TK6-removed-nodes-keep-erased-keys.md) takes them with it.
- An image that is under five minutes old, with no restart since, passes for the machine. So does any image below level 5, or if all of a cell's nodes at one site go back together.
- An upgraded node's old copy passes if no pack has been stored since it was made, or if the state folder is as old or lost.
- A backup that is made on [five wrong disks](bugs/WD1-backup-made-on-wrong-disks.md) has too few shards elsewhere.
- A node of 0.8.0 still destroys its shard at the switch. Below level 3 the log carries no earlier wraps.
- A kept secret can have four shards on discarded disks, which no erasure reaches. `status` and `erase` name the nodes in doubt, and the runbook asks for `accept-disk` before the next swap.

## The recorded check

One run of the outage check failed with `keys-left-on-disk`: a site had gone back to old disks twice, six of its nodes were in doubt, and live backups had 24 replaced shards. That is what the rule demands, and the judge wants exactly six shards for each backup.
The check now accepts the disks once the faults have ended, as the runbook asks. It demands that erased keys are gone before that, and the replaced shards after it. [The review](changed-tests.md#accepting-the-disks) added the first.
