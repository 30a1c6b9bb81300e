# S1: Compaction wrote files longer than the loader read

Fixed. Rewrites keep files short, files of any length are loaded, and a file that was not all read is kept.

**Who found it.** The review of 0.4.0.

## How it showed
After many erasures with `gc --wait`, nodes had segments of over 150 MiB. A kill and a start lost locked backups at both sites.

## Cause
A rewrite copied a whole segment in one commit onto a file that might hold 16 MiB already, so a file could grow with each rewrite.
The loader read 128 MiB at most and took a longer file for torn. The start's compaction copied what had been found, and removed the file.

## Fix
- A rewrite copies 16 MiB at most in one commit, and the writer refuses a record that its header could not address.
- The loader scans in windows and has no bound of its own.
- A start reads again each segment that the saved table calls torn, since 0.4.0 may have listed only its first 128 MiB.
- A read that fails no longer ends a scan. The file stays, and is read again before each compaction, until it has failed for an hour.

Other limits on which a reader relies:

| Limit | Writer |
| --- | --- |
| A file of the Raft log, 1 GiB | Now refused by `Append`. The queues before it keep far below. |
| A config, receipt or history file, 16 MiB | Now refused by `config.WriteJSON`. |
| Slots of a named pack, 4,096 | Now refused by `AppendAs`, before any shard is written. |
| A log record, a command, a message, a chunk | Enforced already. |
| A tree node's bytes, records, paths and level | Bounded by the builder's weights. The gateway parses each new node before a commit. |
| A node's cached map, 16 MiB | It has come through the log, whose commands are 1 MiB at most. |
| A value in the client's cache | A longer one is a miss. |
| The gap between segment numbers | Only orders the search: the whole folder is listed afterwards. |

## Tests
In `internal/stores/shard`: `TestASegmentThatIsRewrittenOftenCanStillBeLoaded`, `TestALongSegmentIsLoadedWhole` and
`TestAPassingDiskErrorDeniesAndDestroysNothing`. All fail without the fix.

## Cost
A long file takes one more sync for each 16 MiB when it is rewritten. Torn files are read at each start until they are rewritten.
`gc --wait` can exit 5 for an hour after a disk begins to fail reads.

**Attacked.** The loader's windows, torn and unread files and the wipe journal were read against each other, and power was cut during `gc` ([power-loss.md](../power-loss.md)). It held.
