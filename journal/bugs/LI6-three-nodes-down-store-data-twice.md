# LI6: With three of twelve nodes down, unchanged data is stored again

Partly fixed, at level 5. 0.7.0 has it. Only space is lost, for as long as those backups are kept.

**Found by** a tester, a model, on real processes.

**How it showed.** In cells of twelve, three nodes of one site were down for a few seconds. The backup of an unchanged folder of 48 MB sent 24 to 36 MB again, and both sites still held the copies after `gc`. With two nodes down it sent nothing. Under mixed faults, up to 9% of chunks were kept twice: see also [S16](S16-chunks-stored-twice.md).

**Cause.** A site that cannot read an inherited pack has the backup send its chunks again, to both sites. A wide pack lies on ten of the twelve nodes, so any three make 55% of them unreadable. Nothing joins the copies afterwards.
A commit waited about 4 s for repair, which itself waits 10 s for the nodes, and then takes the cell's packs in the order of their age.

**Fix.** A cell that has to answer that it cannot read some packs now revives them (`repair/revive.go`). Their first successors fetch the chunks from the twin, and rebuild just enough shards. The commit waits for as long as the unreadable chunks keep getting fewer, up to its 30 s.

| Option | Why not |
| --- | --- |
| Begin repair at once when three nodes are down | It would pass the tester's script. In a large cell the commit's packs are hours away. |
| Refuse the backup, as a cell of eight does | Large cells promise to go on. A second copy is better than no backup. |

**What is left.** A stream, and a chunk that is found in the index, are told at once that it is missing. They start the revival too, but have sent their bytes again unless it is quicker. A backup of files sends what has not come in 30 s. A cell with fewer than six nodes up revives nothing.

**Cost.** A revived pack crosses the link once, as the second copy did, and the site has one more shard of it until its nodes are back. A commit may wait 30 s where it waited 4.

**Tests.** `TestLI6_UnchangedFilesAreNotStoredAgainWhileThreeOfTwelveNodesAreDown` in `internal/node/tests/limits` stores 26 MB again without the fix. `TestKnownBug_LI6_AStreamIsStoredAgainWhileThreeOfTwelveNodesAreDown` shows what is left.
