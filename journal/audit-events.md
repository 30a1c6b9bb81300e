# Audit events that outlive their cell

A hold that had exited 0 could be missing from the trail. Only the home wrote the event, and copied it to the twin as best it could. A home that lost its log took the hold back from the twin,
and the request's verdict too, but no event.

| Option | Verdict |
| --- | --- |
| Answer only once the trail is copied | A finished change would exit 6. It also misses a home that loses its log before it settles, and then answers the client's repeat from the twin's verdict. |
| Write the event in both sites' trails | Every reader, old ones included, would see each change twice. |
| The twin keeps the event until the copy of the trail has it | A lock that comes with a commit is copied before the twin decides, so it needs marks in both directions, and those leak in a rebuild. |
| The twin keeps it with the request's verdict | Chosen. "Has a verdict" then means "is in the trail" at the home, and recovering the trail sets the verdicts. It costs one event's bytes for each request, and one key for a backup that is committed with a lock. |

The test cuts the home's log at every length, with every length of the copied trail. Expiries and a policy's locks have no request and no caller, and keep the second of exposure that all had.

## One entry for a search
`find` opened every backup, and each opening was a `restore` entry. A flag on the opening would have let any restore pass as a search. The servers now match the names themselves and return no content,
which is also what a compliance officer may have. The first reply carries a sealed ticket, which spares the other cells an entry of their own.

## One change, two entries
A site's disks had four locks that its twin's copy of the trail lacked. They were moved to the trail's end, the same disks were put back again, and the trail then had each lock twice, with its first date.
Each set was followed by its `trail-moved`. We left that: no entry is lost or untrue, and `audit verify --since` needs every moved entry to chain them again ([A29](bugs/A29-moved-entries-fail-since.md)).

## The exact rules

[The manual](../docs/locks.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### What is recorded

The trail records these events, each under the credential that asked for it:

- Every lock, hold, release, erasure and redaction, and every refusal of one that reached the backup's cell.
- Every hold or release on a source, and every opening or closing of a case, even if it was refused.
- Every expiry, every change of a policy or a credential, and every [flag on a disk's backups](../docs/images.md#reading-only-what-changed).
- Every restore. `ls`, `diff` and a dry run count too.
- Every `find`, as a `search` without its pattern, which may name a person.
- One `read` when a credential fetches a backup's chunks without having opened it at that site. A backup that has lost its cache does that too.
- Calls that a credential may not make, as `denied`. Each node records one a minute for each credential and call, and at most 1,000 a minute.

A source that floods the trail has its [repeats counted](../docs/quotas.md#limits), if it has a quota. [The catalog's format](../docs/formats/catalog.md) gives the layout of the trail and of a receipt.

### The two copies

Each cell keeps a hash-chained trail at each site, and copies it to the other site within about a second.

- A client's change is copied before it is acknowledged. If the other site fails just then, a change to a lock, a hold on a backup or a case exits 6, and any other is acknowledged.
- That site also has its own record of each change that needed it, which it gives back to a cell that has lost its log.
- A restore, a search or a refusal waits up to 1.5 seconds for the copy, while the sites are in touch. If a restore's entry is not copied, its client tells the other site too, if it can.

A site that starts and finds that the copies of its trail differ takes the other site's. It moves its own entries to the end, and drops none. Any duplicate becomes a `trail-repeat`, so that each change counts once. One more entry says what it found:

| Entry | Meaning | `audit verify` |
| --- | --- | --- |
| `trail-moved` | It recorded those entries on old disks, before it had caught up. | Passes, even with `--since` an earlier check |
| `trail-forked` | One copy has been rewritten, or [two histories have met](../docs/runbook.md#when-two-histories-meet). The trail has both versions. | Exits 1 |
| `trail-unsigned` | The other's copy has entries that this site never signed, so they were put there. | Exits 1 |

After exit 1, `audit verify --json` still prints its result. Once you have looked into the cause, check with `--since` that output.
