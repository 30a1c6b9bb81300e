# Chunks that a backup must not inherit

A backup takes most of its refs from its parent without asking about them. That is what makes it cheap, and it
went wrong in two ways.

## Lost chunks

With one cell's shards removed at both sites, `status` showed the lost packs, and the next backup of the intact source
still exited 0 and could not be restored. Only `check` marked a parent as damaged. It ran at once in the cell that had
the pack, and up to a day later in the cell that had the backup. `--reread` matched the same chunks against the parent again.

| Option | Why not |
| --- | --- |
| Claim every inherited ref | A call to every cell at both sites for each backup. It undoes the point of a parent. |
| Tell the other cells to run `check` | Seconds to hours pass until it marks the parent. A backup that is running meanwhile commits the loss again. |
| Take no parent as pinned while any pack is lost | One lost pack would slow every backup until someone erased the damaged ones. |
| **Each cell logs a list of its site's lost slots** | Chosen. |

The catalog reads the list when it applies a command, so the test for parents and the commit both see it, on either commit path. With an
empty list that costs one absent key. The list is filled by a new command. Deriving it from the old ones would have made replicas that
replay an old log choose other parents than those that had applied it before the upgrade.

The cell that has the pack sends its whole part of the list when it changes, and again each minute. So a new cell, an old disk or a
message from a deposed leader needs no rule of its own. What remains is the moment between the loss being logged in one cell
and in the others. With no wait at all after `status` showed the loss, two runs of two sent the data again.

## Second copies

While both copies of a part of the index are out of reach, two uploads each keep their own copy of a chunk. Every later backup of those
sources inherited its own. Runs with severe faults ended 7 to 89% over the distinct bytes.

| Option | Why not |
| --- | --- |
| Point the second copy's slot at the first, inside the store | It would also cover locked backups. But a mark on one slot would have to keep a slot in another cell alive, at both sites, and so would a claim. That changes the argument for cleanup's safety, to save space after a fault. |
| Refuse a parent that has a second copy, as for a loss | It needs no change in clients. But it reads a whole source again for one chunk, and the backup loses the guards that compare it with its parent. |
| List every loser of a race | Ordinary races make thousands a night, which no backup uses. |
| **List the second copies that cleanup found in use, and name them to the client** | Chosen. It uses the same lists. |

The index's winner could not be used as it stood. After a refill each site keeps the copy that it met first, so clients of the two sites would
have moved to different ones. The oldest ref that is in use now wins, and the sites agree without talking. "In use" needs two finished
cycles: after one, a pack registered during the sweep looks live without having been judged, and a loser that nobody uses could have been made the winner.

An owner keeps the entries that have several copies in memory, so this costs no scan of the index. It drops those that are gone at the same
time, which keeps `duplicate_chunks` true after each cycle.

Eight machines saved one 32 MiB file while four nodes were killed in turn, and two quiet nights then replaced every backup. In twelve such rounds the store ended between
16 bytes under and 1,344 bytes over a quiet night's. `TestLaterBackupsConvergeOnOneCopyOfWhatAFaultStoredTwice` makes second copies on purpose, and ends with none.

A client of an earlier release ignores the list, and goes on inheriting.
