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

## The exact rules

[The manual](../docs/approvals.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### What needs a second person

| Once the cluster has had | These need approval |
| --- | --- |
| One officer | A credential with the `compliance` or `restore` role |
| | A `source` credential for a pattern, such as `*` or `laptop-*`, or for an S3 bucket, since it can read those backups |
| | A credential for a source that has backups, as for a reinstalled machine, or that has another working credential. Parked backups count, and unspent tokens do not. |
| | Any [recovery credential](../docs/credentials.md#while-a-site-is-down). While a site is away, the other [approves it alone](#while-a-site-is-away). |
| | Revoking an officer, or making any credential in her name but by her own hand |
| | [Changing the master secret](../docs/master-secret.md) |
| | An S3 key whose pattern matches a bucket that exists |
| | Writing, importing or retiring an [archive](../docs/archives.md#who-may), and `backup --taken` |
| Two officers | Releasing a hold that somebody else placed |
| | A change of policy that [keeps less](#policies) |
| | A [job](../docs/jobs.md) with a `keep`, unless it already has that one for the same sources and the same files |
| | Removing a job that locks, or having it lock for less time, less often, for fewer sources or other files |
| | Erasing or redacting [more backups in a day](#erasures) than the plan allows |

Officers are counted by name, and revoked ones still count. So the rules never switch off again. Every node keeps the names outside its data folder, so they outlast old disks and `site accept-old` too.
The audit trail has an `officer` entry for each.

### While a site is away

- Only that site has such a request. It ends when the site's cell 0 restarts, as the credentials do, and it does not serve once both sites are up. The command then exits 8 with a new request.
- One site keeps 24 of them. One covers a list of about 400 names.
- If no officer is in reach, [make one from the secrets file](#if-no-officer-is-left), or restore with a `restore` credential that was made beforehand.

### If no officer is left

The first use of any such credential is in the audit trail as `credential-from-secrets`. For a day, `status` warns of it and the alert
`LockvaultSecretsFileUsed` fires. The first administrator's credential, which `init` makes, raises no alert.

### Requests

- An approval is for one credential and exactly the action shown. Nothing is queued: it does nothing until the command is repeated.
- A request waits for 7 days, and its approval then lasts 7 days. It ends sooner if its officer is revoked or suspended, and `credential resume` does not bring it back.
- Those days end by the clocks or by the time that the judging site has run, whichever comes first. An approval that was asked for and granted under clocks over a day fast ends when they are put right.
- After exit 5 or 6, run the command again. The approval still serves if the first try is known not to have acted, or if the act cannot happen twice, like an erasure or a release. Otherwise it exits 8 with a new request.
- An officer cannot approve the requests of her own name. Nor can she approve those of an administrator whom she made, directly or through others, even with another's approval.
- If neither its record nor the audit trail says who made an administrator's credential, as after `site accept-old`, nobody can approve its requests, or those of administrators that it makes. Have another administrator replace it, or make one from the secrets file.
- A token that nobody approved is judged again when it is spent, and `enrol` exits 8 if it needs approval by then. That is so for an officer's from before the first officer enrolled, and for a machine's whose source has got backups or a credential since. Its maker cannot approve it.
- One request covers a whole `--names` list, if up to about 400 of its names need approval. A longer one exits 2: split it.
- The cluster keeps 256 requests. Beyond that, the oldest that is not waiting to be repeated gives way.
- A cell 0 that has restarted judges nothing but recovery credentials until it has met its twin. Meanwhile an erasure, or the release of another's hold, exits 5 in every cell.
- One site can [suspend](../docs/site-away.md#holds-and-revocations) an officer without approval, and `credential resume` needs none.
- The audit trail has `approval-request`, `approval-grant` and `approval-use`.
- `approval list --json` gives `[{id, state, action, requested_by, requested, approved_by, expires}]`. `state` is `waiting` or `approved`. Officers, auditors and administrators may list.
- The `client.json` of `dev up` needs no approval, and does not count as an officer. Other credentials of a development cluster follow the rules.

### Policies

A change keeps less if any source would keep fewer backups, or lock them for less time, than under the policy in force.
A source with no policy keeps everything, so its first policy keeps less. So does a change of time zone. Another policy makes up for a change only if it keeps
at least as much by itself, and has no change waiting. `policy undo` never needs approval.

### Erasures

All officers together may erase or redact 100 backups in any 24 hours, or the plan's `erasures-per-day`. The hours must pass both by the clocks and while the first site runs. The audit trail counts them as `erasure-count`.
Expiry, and what S3 clients delete of their own objects, do not count.

`case redact` asks once for all the backups that are due, before it changes any. One approval covers up to 50,000, and those do not count against the limit.
It lets the requester erase or redact those very backups. Compare the request with `case show` before you approve it. Programs call `Client.PlanErasures`.

### What one person can still do

- An administrator can keep a copy of a source's first credential, which no node can tell from the machine's own. With `invite` he never has its key, and if he spends the token himself, the machine's `enrol` fails. So ask why before you approve a source's second credential.
- He can take the first credential of a source that has no backups yet, and will be backed up under a credential for a pattern. An auditor finds it in `credential list`.
- Whoever has `secrets.json`, or root on a node, has the master secret, and can make any credential until it is [changed](../docs/master-secret.md).
