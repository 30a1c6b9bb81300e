# A second person

## The problem

In a trial of 0.5.0, one administrator issued himself the compliance role, released a court's hold and erased the backup (N35). It took three commands. All were audited, and the backup was gone.

## The design

A service asks one guard just before a guarded act, after its own checks, so nobody approves what would be refused anyway. Cell 0 answers from [keyed records](two-site-records.md).
The text that the officer reads is the act's identity, so what is approved cannot differ from what was shown.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is an approval used once, when the act is in the registry, the map or another cell's catalog? | It is marked with the request's ticket first. A later request takes it over only once the first is withdrawn for good (R18). | Removing it in the act's own change fits only revocations and S3 keys. Removing it afterwards lets a crash, or eight racing requests, use it twice. |
| Who has been an officer? | The registry of credentials, which drops no record. So an upgraded cluster knows its past officers with no conversion. | A keyed record would need writing at issue, enrolment, first use and upgrade, each in a second step that can fail. |
| Who is the first officer? | The registry's state machine refuses a second unapproved one, in the entry that would make it. | A check before the entry lets two enrol at once. |
| Does an invitation count as an officer? | No, but a token from before the first officer needs approval to enrol. | Counting it leaves nobody to approve if that token is lost. Ignoring it lets the administrator put tokens aside. |
| Can an officer ask under one name and approve under another? | An administrator's record lists who made it, and who made them. None of those may approve its requests. | Comparing names alone: `admin,compliance` needs no approval to make another administrator. |
| How are erasures counted across cells? | Cell 0 gives out a pass for each backup. A case takes all of its passes in one change. | A count in each cell multiplies the limit by the cells. One approval for a case's paths would cover everything if the path is `/`. |
| What does `dev up` get? | Its credential is known by having every role, no date and no end. Old development clusters need no change. | A setting for the whole cluster would leave no way to try approvals there. |

The rejected options were reasoned through and not built.

**Wider than first planned.** `--role source --source '*'` reads every backup, just as `restore` does, and an S3 endpoint's credential learns every S3 key. Both need approval too.

**A wrong first rule for policies.** It compared the policies before and after, waiting changes included. One person could then add a generous policy, cut the real one under its cover, and undo the generous one.
Only policies with nothing waiting now count as cover.

## What it cannot do

The cluster cannot tell who holds a key. An administrator who keeps the first officer's credential, or one that an officer has approved for somebody else, is two people to it.
Barring every officer whom the requester has invited would leave a cluster with one administrator unable to approve anything. The manual has the procedure instead.

At first an administrator could read machines one at a time, by enrolling under their names. That [needs approval now](bugs/N65-one-name-at-a-time.md), unless a site is away.

## What the first tests found

- An approval to release a hold named the hold by its date. In simulated time a second hold got the same millisecond, and the approval served twice. It is now bound to the holds' revision as well.
- Both sites could meet a credential from the secrets file at once, and each audited it, in 3 runs of 10. The first site now has the entry if it answers.
- The day's limit on erasures went by the first site's clocks, so moving them 25 hours began a new day (N56). It now needs a day of run time too, as locks do.

## Cost

Backups and restores ask nothing. With fewer than two officers an erasure makes one more call to cell 0. With two, each one that was not announced also makes one change to the records.

Three runs each of the real program, on 16 nodes that shared three cores, with 20 ms between the sites:

| Command | Seconds |
| --- | --- |
| `erase`, with one officer | 0.19 to 0.21 |
| `erase`, with two | 0.30 to 0.33 |
| `credential invite` that exits 8 | 0.18 to 0.24 |
| `approval grant` | 0.15 to 0.32 |
| The approved repeat | 0.30 to 0.51 |

## Tests that changed

`bench history` had its administrator issue a restore credential alone. It now gets approval first, so those runs also use approvals under faults.
`TestMonitoring` now issues its restore and scheduler credentials before its officer's.

## What the seeded test finds

`TestR29_OnePersonNeverPassesForTwo` was run on the source of 0.6.0, where its upgrade changes nothing.

| Bug | Seed and roles | Failure |
| --- | --- | --- |
| H1 | 8, officer | His hold ends after a cut, with no old disks. One seed in about four shows it. |
| H3 | 1 and 2, both roles | She makes a `restore` credential, with no old disks. |
| H4 | 0, administrator | She makes one after old disks at both sites. |
| H5 | 2, administrator | She reads with a recovery credential in a cut, and reads a parked source afterwards. |

Its first version missed H4. The honest officer placed a hold before she attacked, and any call of his records him again.
