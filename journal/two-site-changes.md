# Two-site changes that survive late and repeated messages

## Refusals are logged too
The intent and decision of R5 protect against a late message between the sites. They do not protect against a late *request*:
node A takes an erasure and freezes, the client asks node B and is told "locked", and A wakes after the lock has ended and starts afresh.
So each request carries a random ID, and its verdict is logged at the home before any client hears it, "the other site is down" included.
The same record lets a repeat of a request that did take effect report success, with its receipt. A final refusal travels in the reply and
not as an error, so that the client can tell it from one node's failure.

A cancelled intent gets no verdict. If it had one, a leader that tidied up just before the client's retry would turn a node's death into an error.

## Removal has a third step
After both sites have logged an erasure, keys and leases remain (R15). If the intent were dropped at that point, a second `erase` would find
no backup and answer "not found" while a restore could still succeed. The intent stays, marked as decided, and any request that meets it helps to finish it.
An ID prefix had the same hole, since a listing no longer shows the backup, so prefixes also resolve to erased backups.

## Tombstones are kept
A late Begin or Join followed by a late commit would bring an erased backup back. A watermark of ended uploads would let tombstones go,
at the price of a second protocol between the sites. A tombstone is an 18-byte key and a few bytes of value (more for an erasure, which keeps its receipt's
facts), so they are kept. They also make "this key shard is closed" a fact that a lagging replica can read.

## Cost
A backup is five commands: Begin, Join, commit, decide, settle. The twin's and the last are batched, and a batch reads and writes the cell's counters once.
`BenchmarkBackup` applies all five once, unbatched, on an in-memory store of up to 100,000 backups: 17 µs, 18 reads and 18 writes for both sites together
(AMD EPYC, shared machine). A removed parent's refset is set aside and dropped at the next epoch, because searching the open uploads at each removal
is quadratic when a night's expiries meet a night's uploads.

## Each guard, taken out once
| Removed | First test that fails |
| --- | --- |
| The countdown; the date; the second site's date; the twin's own check | `TestR13_ALockEndsOnlyWhenDateAndCountdownHaveRunOutAtBothSites` |
| A majority of voters (the fastest decides) | `TestR13_ADateNeedsMostVotersAtBothSites` |
| A tick applies once | `TestR13_ATickAppliesOnceInItsOwnTermAndIsCapped` |
| The cell's own calendar | `TestR13_WildClocksAddNoYears` |
| The twin repeats its decision; it ignores older intents; an intent respects a logged refusal | `TestPromisesHoldWhenCommandsAreLostRepeatedOrLate` |
| Tombstones stop a late Begin | `TestR7_OnlyTheHomeTimesAnUploadOutAndThenRefusesItsCommit`, and six more |
| No answer before a removal is finished | `TestR15_NoAnswerComesBeforeAnErasureIsFinished` |
| Waiting for leases; a new leader's wait | `TestR15_AnErasureWaitsForLeasesAndOnlyForLeases` |
| Pinning an erased parent | `TestR3_AnErasedParentStaysPinnedForTheUploadsLife` |

Three of these were caught only by the seeded run, in which every command is logged at any time, never or repeatedly.
The scenario tests, written with those very faults in mind, passed without them.

## On running clusters
With 32 clients racing locks, erasures and expiries while a leader was killed, another paused, the link cut twice and a site restarted, one run gave 566 locks and
549 erasures done, 373 refused as locked or gone, 3 unavailable and 9 unknown; every answer agreed with both sites' final listings and restores.
A 2 s lock with 2 s of skew ended 4.06 s after its backup began. In memory, among a million backups, listing one source takes 17 µs and
resolving the start of an ID 86 ms: printed IDs begin with their random bytes, so that is a scan (`BenchmarkListing`, shared machine).

## Why tombstones and the trail are not pruned

`TestWhatAnEndedBackupLeavesBehindIsSmallAndKnown` ends 200 backups in each way, and fails if any other table grows. An
expired backup leaves a tombstone of 23 bytes and an audit entry of 117. The comparison with the twin costs 1.75 µs an ID with all state
in memory (`BenchmarkCompareTombstones`, shared machine). The [sizing page](sizing.md#what-stays-for-ever) multiplies these out.

| Candidate | Why it stays |
| --- | --- |
| A removed backup's tombstone | A twin on old disks offers the backup as live, and only the tombstone outranks it. Disk images have no greatest age. |
| A failed upload's tombstone | A late Join would open an upload at the twin that no home ever ends, and cleanup would wait for it. |
| Either, below a date that refuses all older IDs | An ID's date is the client's, which may be decades out. And a rebuilt cell must adopt old IDs. |
| A verdict, 36 bytes for each request by a person | A repeat of a request that was done would be told "no such backup". |
| The audit trail | It is the record that an erasure took place, and how long to keep that is not the store's to decide. |
| A note's nonce | It is 11 bytes beside an entry of 133. |

Tombstones are a sixth of the total, so pruning them would risk promise 3 to save 41 MB a node at 75 cells.

## The exact rules for locks and erasure

[The manual](../docs/locks.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Holding a whole source

This holds all of the source's backups, future ones included. The source's name may end in `*`, and must match a backup. A cluster takes 256 such holds.

`hold --source` and `release --source` exit 0 once every cell has the change. After exit 6, repeat the command until it succeeds, or says that the hold stands already or that there is none. An exit 5 meanwhile does not undo the first try.
While a cell cannot be listed, the hold is placed without checking the name, with exit 6.

### What each exit means

The death of a node during a request costs a few seconds, and gives no error.

After exit 6, wait for the link to mend, and look in `list`. The change is completed if the other site had accepted it, and is otherwise cancelled. A redaction may be completed anyway if that site has restarted. A delayed request can act for 3 minutes at most.

Until then, a backup that was being erased is listed as `unconfirmed`, and the site where it began still restores it. If the other site has logged the erasure, `latest` still names the backup there, but a restore exits 5, and `find` and `list --label` pass it over.

### When a lock ends

A lock has a date and a countdown, and ends only when both have run out at both sites. So does a retention.

- **The date** is shown as `locked_until`. It has passed once most of the cell's voting nodes are `max-skew` beyond it by their own clocks.
- **The countdown** counts the time that the cell has been up. No change of the clocks hurries it. A refusal says how much is left.

| Fault | Effect |
| --- | --- |
| Clocks run fast or jump ahead, even all of them. | No lock ends early. |
| Most clocks of a site are slow. | Locks end that much later. |
| A site is down. | Every lock ends later by the downtime. |
| A cell's leader changes. | Locks end up to 30 seconds later. |
| The client's clock is wrong. | None, since the servers date a lock. |

**Set a new cluster's clocks before its first start,** since it believes them however wrong they are. Later, a cell ignores a jump of over a year for seven days, so that adds nothing to a lock.
A smaller jump ahead at both sites lengthens the locks that are taken during it. A cluster that was off for over a year dates its first week's backups too early, but their countdowns are whole.
The journal has [the rules for dates](countdowns.md#the-rules-for-dates).

### The last guard

A backup might be removed without knowledge of a lock or a hold, as when both sites go back to older images. A site that gets its own disks again then **holds the backup back**: it keeps and repairs the key and the data, serves none of it, and signs no receipt.
The audit trail records `held-back`, and `status` names the backup until a compliance officer [reinstates it](../docs/runbook.md#a-backup-is-held-back). A site does this if its own record has any of these:

- A lock that is later than the one that the removal knew of, and has not ended. For an expiry, a `--keep` that a repeat of `--once` extended counts too.
- A hold on the backup whose release the removal does not name. A removal names the last 256 releases.
- A hold on its source that stood before the site began to catch up, and still stands.

### Erasure

`erase` asks first unless given `--yes`. It exits 0 once all of this is true:

1. Both sites have logged the erasure.
2. Each has destroyed every shard of the backup's key that it can reach, and all but at most two of each cell's nodes have answered.
3. Every running restore of the backup has been cut off.

That takes a few round trips. A paused restore, or a leader that was just elected, adds up to 5 seconds, which erasures that run together can share. A running backup that builds on the erased one goes on, and keeps the files that it found unchanged.

With three nodes of the backup's cell down, `erase` exits 6, since any of them may hold a shard. The erasure is completed once one is back or has been removed. Until then, `erase latest` and `redact latest` exit 5 for that source, so repeat it by ID.

An erasure, a redaction or an expiry also needs cell 0 of one site. `erase` and `redact` take a shortened ID only if the client reaches both sites, since a parked backup may share it.

### Receipts

| Task | Command |
| --- | --- |
| Choose the file | `erase ID --receipt FILE`. If FILE exists or cannot be made, nothing is erased. The default is `$XDG_STATE_HOME/lockvault/receipts/ID.json`. |
| Get it again, as after exit 6 | `receipt ID > FILE` |
| Check it offline | `verify-receipt FILE`, with the client's config or with `--ca ca.pem`. That file holds no secret: `jq -r .authorities client.json > ca.pem` |
