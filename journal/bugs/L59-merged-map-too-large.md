# L59: Maps near their limits merge into one that cannot be logged

Partly fixed. The merge of any two maps within the limits fits in a command, but that of three full ones does not.

**Who found it.** A developer, by following up [L50](L50-too-many-policies-after-a-merge.md).

**How it shows.** Parted histories each fill the map with their own policies, quotas, holds on sources and revocations. Two maps of 3.6 MB merge into one of 6.9 MB, and a command held 6.3 MB.
Each node keeps the merged map and goes by it, so nothing that either history protects is lost. But every change to the map first logs the merged one, so each is refused, even one that would shrink it.
Whole nodes that were started with a map of over 6.3 MB refused a hold with "past the limit". By reading, a cell that must void a deposit for the map as it compares itself would not get past that.

**Cause.** The command's limit had room for one map with every part at its limit, and a merge may double each part but the nodes.
Most of the size is policies: 64 of them, each with 64 patterns of the greatest length and a pending change.

**Fix.** A command for the map, or a deposit, holds 9 MiB. Whole nodes with a map of 8.3 MB then took two holds and the removal of a quota, with a loss of power in between.
That run needs 7 GB of memory, so it is not among the tests.

**Still open.** A third full history, or a second merge before the first has been pruned, can pass the limit. It cannot rise much further: a node queues 10 MiB for another.

**Built, and dropped.** A prototype encoded the command with zstd, by itself and with the logged map as its dictionary, so that it carries only the difference. It was run on full maps with random patterns, and not on whole nodes.

| Histories | Merged map | Compressed | The merge as a difference | The logged map against itself |
| --- | --- | --- | --- | --- |
| 3 | 9.8 MB | 7.2 MB | 2.5 MB | 1 KB |
| 4 | 13.1 MB | 9.6 MB | not run | not run |
| 5 | 16.4 MB | 12.0 MB | 2.5 MB | 2 KB |
| 6 | 19.6 MB | 14.4 MB | 2.6 MB | 3 KB |

Compression gains one history, since a command holds 9.4 MB. The known test's names repeat, so it must not be the judge of compression.
Differences fit the log, but the sixth history's map fits no message. A deposit cannot be a difference either, since it serves when the log that had its base is lost. So both only move the limit, at the price of a new format.

**Weighed, and not built.** None of these makes a release work after any number of merges.

| Option | Why it is not enough |
| --- | --- |
| Log the map, and its deposit, in parts | The map also travels whole between nodes and to clients, in messages of 16 MiB. That moves the limit from two full histories to four. |
| Limit the policies' bytes | A history can now add about 2.6 MB, of which 2.1 are policies, since quotas and revocations have become records. A lower limit moves the bound too, and refuses policies that 0.6.0 allows. |
| Have the merge shorten patterns | A wider pattern would lock other sources' backups, which cannot be undone. |

**Left to try.** Moving policies and holds on sources into keyed records, which are copied in pages. Holds that sites take alone cannot cause this: see [H8](H8-too-many-lone-holds.md).

**Tests.** `TestTwoFullMapsMergeIntoOneThatCanBeLogged`, `TestTwoOfTheLargestMapsFitInACommand` and `TestTheLargestMapCanBeLogged` fail without the fix.
`TestTheLargestMapsReachEveryMemberAndOutlastPowerLoss` sends commands of the full size. `TestKnownBug_L59_*` shows the rest.

**Cost.** None for a map under 6 MiB.
