# N17a: A late command gave shards to nodes that had left

Fixed. A leaving node is barred in its cell's log before its shards are counted for the last time, and the log gives a barred node no shard.

**Found by** a model that went through the known issues, limits and leads of 0.5.0.

**How it was found.** [D72](D72-removed-nodes-took-a-key.md), [D79](D79-group-key-left-with-silent-nodes.md) and [D80](D80-rewritten-key-left-with-its-nodes.md) each left "a moment" between a look at the map and the log.
Tests on whole nodes now hold that one command up for 5 to 7 seconds, and remove its nodes meanwhile. Every case failed in every run:

| The late command | Other fault | Result, after exit 0 |
| --- | --- | --- |
| A commit, alone or in a group | The leaving nodes miss one call | The key was lost at both sites. |
| The twin's decision on it | The same | The backup was acknowledged with its key at one site. |
| A redaction's intent, which had no look at all | The same | The copy's key was lost at both sites, and the original was erased. |
| A key's rewrite | The same | The key of a backup that had been saved long before was lost at both sites. |
| A pack's registration | None | The pack was lost at both sites. |

A loss for good takes three or more nodes of one cell at each site, as when old hardware is replaced in one go.

**Cause.** Shards are stored first and logged later. The leader counted a node's shards in the log, and dismissed it through the map, which is another log. Nothing ordered the two.
The moment was not short either: after its count the leader waited up to 10 seconds for the nodes' answers, and did not count again.

**A wrong guess.** D72 held that a pack's other copy would repair it, and the first test of packs passed. There the nodes had gone before the commit, whose check of R19 found that out.
The loss needs the other order: the pack is logged after the count, and the commit is confirmed before the dismissal. The first tests of the twin passed too, because a repeat overtook the command that was held up.

**Options.**

| Rule | Verdict |
| --- | --- |
| Count again just before the dismissal | It only narrows the gap. |
| Look at the map again after the commit | Too late for a rewrite or a redaction, which have destroyed the old key by then. |
| Never dismiss a silent node | A dead node could not be replaced, and packs need no silence. |
| Wait for every upload that was open | A removal would take as long as the longest backup, and a node with an old map could still choose the leaver. |
| Bar the node in the log that names its shards | Chosen. Each command is before the bar, and so is counted, or after it, and so is refused. |

**Fix.** The pack directory keeps the list, and the catalog reads it.

- A registration, move, merge, commit or rewrite that names a barred node fails as busy, and is tried again on other nodes. A redaction makes another copy.
- The twin cannot refuse a commit. It says `may_lack`, and the home settles only once the twin has stored the key anew.
- The count now includes the copy of an undecided redaction.
- The list has a revision, so a late copy of it does nothing. A node that is no longer leaving, as after old disks, is taken off it.
- The looks at the map before a commit and a rewrite are gone. A leaving node that answers is still asked what it holds, so that its disk does not leave with shards of an open secret.

**What remains.** `--accept-loss` bars nobody. It gives up what the nodes had, as it says.

**Tests.** `barred_test.go` in `shapes` has the table's cases, and the one in `packdir` has moves, merges and late lists.

**Cost.** One read of an absent key for each wrap and pack, until a node has left the cell; then a read of a short list. Four bytes at most for each node that has left, and one log entry for each dismissal.
