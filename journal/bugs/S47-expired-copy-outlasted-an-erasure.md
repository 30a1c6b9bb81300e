# S47: An erased chunk stayed on the disks, in the copy that an expired backup had left

Fixed. An erasure ends the wait of every chunk that had expired by then, so the deadline covers them all.

**Who found it.** A tester of the core.

**How it showed.** A file's only backup expired. Later the file was backed up again, and that backup was erased. Two deadlines after the erasure the chunk was still at both sites, and `status` was healthy.
No key opened it, but it could confirm a guess, and the receipt's date was false.

**Cause.** [Which bytes may wait](../compaction.md#which-bytes-are-due) is kept by slot. A reclaimed chunk has left the index, so the second backup stored it in another slot, and the erasure made only that one due.

**Fix.** A cell's marks say whether it has lately erased a backup. While any cell says so, each sweep of the site takes the right to wait from the slots that are dying by expiry or are dead.
That is part of the cycle, so a crash only delays it. A slot that is trimmed during the erasure's first cycle is caught by its second.

**Tests.** `TestAnErasureWipesTheCopyThatAnExpiredBackupLeft`, also with a power failure, and `TestAnErasureEndsTheWaitOfAllThatHadExpired`, for each state of the old copy in another cell. Both fail without the fix.
The second also shows that what expires afterwards waits as before.

**Cost.** After an erasure or a redaction, each node wipes within the deadline all the expired chunks that it holds, and not only the erased ones. That rewrites no further file, wipes each chunk once, and gives way to clients.
A cluster that erases nothing pays nothing. One that erases every day wipes all that expires, which on disks that seek is about 0.7 s for a file with 35 dead chunks, by [arithmetic](../compaction.md#which-bytes-are-due).
An erasure's cycles read the pack directory twice. A field in the marks that cells exchange is new, and nothing stored has changed.

**What was rejected.**

| Option | Why not |
| --- | --- |
| Keep the IDs of waiting chunks in the index | That is one more trace of them ([S13](S13-erased-ids-in-the-index.md)), and the index may be lost. |
| Look for the erased IDs in the tables of all packs with waiting slots | It takes a read of each such shard for every erasure, where a wipe is done once. |
| The whole `gc` that follows a closing | It rewrites files that are a sixteenth dead. |
| Let no slot that existed at an erasure ever wait | One erasure would have expiry wipe for years. |

**Not covered.** If a chunk is [stored twice](../../docs/cleanup.md#chunks-that-are-stored-twice), and another backup still uses the copy that the erased one never reached, that copy is no erased data. Once that backup expires, it waits like any other.
Copies that erasures left before this fix go with the next erasure, or with `gc --wait`.
