# Following the manual

A model that was new to Lockvault did an administrator's work from the manual and the program's help, and read the source only afterwards.
This is a model's reading, and no person has made the same trial. It ran once, on 369f2d62f.

## What it did

The package was built and unpacked. Each host was a network and mount namespace on one machine, and the units' commands were run by hand,
so systemd, `apt install`, the timer, the dashboard and Prometheus were not tried. The plan was the package's example, with `policy-delay: 30s`.
The data was small: three machines of 8.6 MiB each.

1. It installed 16 nodes on eight hosts, and enrolled the machines, an operator, an auditor and two officers.
2. It set quotas, policies, jobs and a lock, ran the agents, read the report and restored a file. Of three erasure requests, two closed, and a lock retained one.
3. It killed east, recovered from west in both of the runbook's ways, parked two backups, and replaced east. With west then killed, the new east restored all six backups.
   Each machine's newest matched its checksums, and lacked only the two redacted files.
4. It changed the master secret, wrote an archive, and restored from that with no config.
5. It killed every node, and took away east's state folders. From `secrets.json` and east's disks it restored a backup and replaced west. The cluster was healthy, and `check --read-data` found no damage.

No step lost data or gave a wrong answer.

## What tripped it

| Where | What happened | The manual now |
| --- | --- | --- |
| Starting nodes without systemd | The user `lockvault` could not read the configs where the step before had put them. | Gives that user the folder. |
| One site started | `status` said that data was at risk, in a cluster with none. | Says to start both sites. |
| The first `audit verify` | The administrator may not run it. | Names the auditor. |
| The first report | With `--window 20:00-06:00` it showed no sources, although three were enrolled and two had backups. | Says that it judges the last night. |
| `find`, before a case | It prints relative paths, a case wants absolute ones, and an officer's `list` shows no top. `case open` refused a relative path that would have missed a backup, and named the absolute one. | Says that they are relative. |
| The first erasure request | The manual's example policy had locked the only backup for seven years, and the page did not say what to give the requester. | Points to `case export`. |
| The first rehearsal | It failed for the machine that had made the installation's trial backup. The reference said that a single unnamed backup is no job, and `job retire` did not help. | Has the rule, and says to name the job in the plan. |
| A site is lost, step 1 | It asked for a leader in every cell, and `status` has no such row. | Says what must be absent. |
| A site is lost, step 5 | After `site replace`, `status` still advised restoring the lost site's power. | Says not to start the old nodes. |
| A site is lost, steps 6 and 7 | Revoking the servers' names also ended their recovery credentials. No step put the changed `secrets.json` back, and the installation had left a copy that was now out of date. | Waits for the restores, and has both steps. |
| Recovering from disks, and writing an archive | The credential at hand lacked the role for the next command. | Names the roles. |

## Mended in the program

| Message | Now | Rejected |
| --- | --- | --- |
| "Restore the power and the link of east", after `site replace` | The step names the nodes that the map has now, and says to start none that was replaced. | A flag for a replaced site in the reply. The map does not say whether the new nodes have ever run, so one sentence must fit both cases anyway. |
| A refusal named a call and no role, and `audit verify` put "the other site's copy" before it | The node adds the roles that may make the call, and `audit verify` passes a refusal on as it is. | |
| `job status` showed `parked` after the commit | It looks for a backup of that job, dated within five minutes of the run's end, that was parked and has been committed since. | Taking "no longer parked" for saved, as the dashboard does. The backup may have been lost with its site. |
| "Data is at risk", in a new cluster with one site started | It says that this is not known, and that it is normal in a new cluster. `at_risk` stays true. | "No data is at risk". A site that has lost its disks while its twin is away looks the same. A first wording, "east has no backups", was false in the first moments after a restart. |

A run still shows as `parked` if its machine's clock is over five minutes wrong, if its backup has since been erased or has expired,
or if the backup was made before `upgrade finish`, since such a record does not name its job.
