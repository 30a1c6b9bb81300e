# One way to keep a record at two sites

## The problem

0.5.0 has four protocols for keeping something at both sites: intents for backups; deposit, swap and ratify for the map; deposit, outbox and void
for cases; and merged registries for credentials. The last three caused 26 of its 434 bugs, and 31% of those cite an earlier fix.
Buckets, S3 keys, jobs and approvals would each have needed one more, or a place in the map, which is logged and sent whole at every change.

Most of those bugs have one cause. The map and the cases take effect at the first site *before* the second has them. So a first site that loses its
disks has shown a change which no longer exists, and which may come back. Deposits, voiding, ratifying and retracting audit entries all mend that.
The catalog has none of it, because an intent changes nothing until the twin has decided it (R5).

## What it must serve

| User | Needs |
| --- | --- |
| Quotas, policies, holds on sources, revocations | Every node judges by them, within a second of a change (R20), with no leader, and on old data disks |
| Buckets, S3 keys, jobs, cases | Tens of thousands, read at cell 0, and covered by the marks |
| Approvals | Used once, in the same change as the act that they allow |
| Holds and revocations during an outage | Made at one site, never lost to a change at the other, and no parting of histories |

## The design

**A record is a multi-value register.** Each write has a *dot*: who wrote it, and a count. A record keeps its latest versions, and a version vector
of all the writes that it has seen. Two copies merge by one rule, whatever they hold: a version stays unless the other copy has seen it and
replaced it. So catching up after old disks, filling a replaced site, informing nodes and the meeting of parted histories are all the same copy.
A writer is one life of a cell 0, so a count is never used twice, even after disks go back.

Where two versions survive, the store does not choose. The kind's reader does, by what protects: the hold stands, the larger quota counts.
The next change replaces both. An entry made at one site is simply one more version beside the others.

**A change follows R5.** Cell 0 of the first site logs an intent, with the new records ready made. The twin decides by merging them. The home logs the outcome,
with the audit entries. Nothing is visible, or copied anywhere, before the decision, so all that any node holds may be merged anywhere.
One intent is open at a time. The home checks what the change has read (compare-and-set), and the twin that it has exactly the changes that the home had.

**A cancellation is a write.** It writes the present values again, under a later dot. If the twin had decided the change on disks that it has since lost,
and those return, the cancellation has replaced it. If the home has restarted meanwhile, it cannot know that the change was never acknowledged. Its new life is
another writer, so both versions survive, and the reader takes the one that protects. This does the work of both voiding and ratifying.

**Nodes keep a copy of the kinds that they judge by,** in memory and in their data and state folders. The map's messages now also carry a version vector, and
a node that sees a newer one pulls what it lacks. So R20's lease, its confirmation and its wait for every cell serve both, unchanged.

## Options weighed

| Option | Why not |
| --- | --- |
| Put records in the catalog, as backups without data | R5's code there is bound to `Backup`: refsets, keys, rounds and doubts. Every list, total and mark would need an exception. The records share its fence, tickets, trail and marks instead. |
| Keep them in the map, and make that cheaper | It keeps the deposits and the voiding, which are the fault. |
| A revision number for each record, and the higher wins | Numbers are used again after disks go back. This is the cause of the marks' 52 bugs. |
| Let the twin name each version as it decides | The first design, and about 25 lines shorter. A twin that loses a decision names the same change twice, and its lost disks then bring back a value that a later, acknowledged change had replaced. |
| Cancel by forgetting the intent | The same: nothing would replace a decision that returns. |
| Cancel by marking the dot as void for good | If both sites go back to the moment of the intent, it would void a change that was acknowledged. 0.5.0 needed a second, ratifying change against that. |
| An open intent for each key | More changes a second, but the counts of a writer would no longer arrive in order, so one vector could not say what a copy has. People make these changes, and one change may write thousands of records. |
| Compare-and-set on the whole store | Simplest, and serializable, but any two concurrent changes would collide. It is kept only between the sites, where it makes one-site entries cross first. |
| A copy in the log of every catalog cell, and none on nodes | A node could not judge a credential without a leader, or on old data disks, as it can today. |

The first seven were reasoned through and not built.

## How it was checked

A seeded model plays two cells and three nodes' copies for 1,500 steps. Messages are lost, repeated and delayed by up to 200 steps. Either site restarts on any disks that it has ever had, or on empty ones,
while the other is current. At the end all copies must agree, no acknowledged value may be lost, no refused or replaced one may stand, and the trail must have each change.

The first 300 seeds passed. 4 of the first 6,000 found a real fault: a home that came back with an intent still open ignored the audit entries which the twin kept for it, since it expected to settle
the intent itself. If the twin then lost its disks, and a later change had replaced the record, the entry was gone. The home now takes them at once. Those four seeds run first, and 10,000 then passed.

The model also showed an entry recorded twice, 2,077 times in 359,170 changes under these faults. The home had recorded it, lost those disks before the trail was copied, recorded it again from the twin's copy, and then got the disks back.
A trail drops no entry, so both stayed. Since a moved entry that repeats another is marked `trail-repeat`, the model allows no double.

Ten rules were each taken out in turn, to see whether 300 seeds notice.

| Taken out | Seeds that fail |
| --- | --- |
| The check of what a change has read | 300 |
| The twin's copy of the audit entries | 221 |
| A separate writer for additions | 142 |
| A new writer for a cancellation after a restart | 89 |
| The home's fence | 5 |
| The home's own copy of the undo | 4 |
| The twin's check that it has the same writes | 1 |
| The twin's fence; the twin's copy of the undo; cancelling at a restart | 0, so each has a scripted test |

## Quotas, the first user

One run each of the real programs: 16 nodes on three busy cores, with 20 ms between the sites.

| `quota set` | In the map (0.5.0) | As records |
| --- | --- | --- |
| One after another | 230 ms | 255 ms |
| 40 at once | 5.0 s | 2.6 s |

Neither was tuned. The same run upgraded the cluster from 0.5.0, whose client went on listing and setting quotas.

**A wrong guess: that the map's code would go with each user.** Its log entries must replay as they did, and some of them merge two maps. So each part's merge stays, in `legacy.go`,
for as long as a log of 0.5.0 can be opened. Each kind also needs code to convert, and to show itself to old clients. The deposits and the voiding serve the cluster's shape, the cases and
the issue of credentials too, and can go only with the last of those. So this step adds more lines than it removes:
without tests and generated code, the records and quotas added about 2,300 and removed 200, and the revocations added 320 and removed 156.

**A fault that the model could not see.** The first conversion counted as done once any quota record had been written. But a cancellation is a write: if the first site restarted in mid-conversion,
its removals passed for the result, and the map was then emptied, with every quota lost. It was found by reading, before any release. The conversion now writes a record that says so, and
`TestAConversionThatIsCancelledLosesNothingOfTheMaps` fails without it.

## Revocations, the second user

They came before policies and holds on sources, because they are what one site must soon accept alone, and the largest thing in the map that every client fetches: 20,000 are about 0.7 MB.
A node goes by the map's and the records' together, which needs no moment of switching, since a revocation only ever grows.

The price is one upgrade step. `credential issue --secrets` of 0.5.0 reads a name's revocations from the map. Showing them to old clients would have meant sending them to all clients, as before.

Tests that had used a quota as "any change to the map" no longer made one. Two failed, and the others went on passing without testing it. Each now changes a policy, as the last section lists.

## What the other users need

| User | What stands in the way |
| --- | --- |
| Holds on sources | Each catalog cell logs a copy under one revision number, which intents, the twin's readings and clients compare. Once one site may add a hold alone, two copies need not be in any order, so those must compare vectors. |
| Policies | What one policy lets expire depends on the others, so they must be one record, of up to 2 MB against a limit of 64 KiB. Or they are one record each, with one more that every change writes, to show that histories have parted. |
| Cases, and the issue of credentials | Not tried. They are the last users of the deposits, beside the cluster's shape. |

Changes are made one at a time, in about 0.2 s each at 20 ms between the sites. What machines report every night, such as an agent's progress, does not belong here.
A removed record leaves about 60 bytes and its key for good. If a kind is to come and go by the million, that needs a rule for forgetting.

## Tests that changed with the move

| Test | Change |
| --- | --- |
| `TestR16_AcceptOldReachesACellThatTheClientsConfigLacks`, `TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged`, `TestR16_ALoneSiteListsPoliciesWhateverAConfigHasKeptOfTheLineage` | A policy takes the place of the quota as their change to the map. The last was named for quotas. |
| `TestR16_AReturningMapLiftsNoAcknowledgedHold`, `TestR20_AClientListsWhatCell0ConfirmsThoughItHasSeenAHigherVersion`, `TestR20_ANodeThatIsCutOffHidesNoChangeOfTheMap` | They change or list a policy as well. |
| `TestR18_ALateCopyUndoesNoLaterChange`, `TestR18_AnUnknownOutcomeIsSettledOnceItsTicketHasPerished`, `TestR18_AChangeThatWasLostWithItsDisksNeverActs`, `TestR18_ALateCopyOfAnIssueThatOvertakesARevocationIsRevokedWithIt` | They hold up the records' calls where they held up the map's. |
| `TestR16_AMergeKeepsWhatOnlyOneHistoryChanged` | It lists the quota's edit itself, as 0.5.0 did. |
| The unit tests of `quota` and `enrol` | They keep their quotas and revocations as records, and revoke through cell 0. |
