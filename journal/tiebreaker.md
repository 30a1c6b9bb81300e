# The tiebreaker

## The problem

From one site, a cut link looks just like the loss of the other. So each could replace the other, which left two clusters of one identity: [F24](bugs/F24-working-site-replaced-in-a-cut.md), [F268](bugs/F268-both-cells-zero-replaced-in-a-crosswise-cut.md) and [F370](bugs/F370-a-client-moved-to-the-second-cluster.md).
0.7.0 had four guards, and each only narrowed the window. No rule between two sites can close it: what refuses one side of a cut also refuses the survivor of a real loss.

## The choice

A third place decides. It is a folder, since every organization has a share and nobody wants to run a third site. Only the command touches it, so no node needs a mount, and nothing on outage day waits for it but the replacement itself.

The map and the folder's log hold one random word, the turn. The command claims it for the surviving site, and the nodes swap it for the claim's next word in the change that makes the replacement. A request without a claim is refused there, which also stops older clients.

| Case | What happens |
| --- | --- |
| Both sides of a cut try | The log takes claims on a turn from one site only. |
| A crash between the claim and the change | The same site may claim again. |
| A crash between the change and the log's update | The next command brings a map with the last claim's next word, which proves the change. |
| The nodes refuse | The command takes its own claim out, and no other. |
| A claim is abandoned | `tiebreaker set` needs both sites, so no replacement took effect. It starts a new turn. |
| A survivor on disks from before a replacement or a move | Its turn has ended, so it needs the flag. |
| An unmounted share | The cluster's subfolder is missing. Only `init` and `set` make one, and `set` must first reach the old log. |
| `init` without a folder | It uses the user's state folder. There is one of that, so it is safe, but it may be lost with a site. `status` warns until it is moved. |
| An upgraded cluster | `status` warns until `tiebreaker set`. Until then a replacement needs the flag. |
| `--without-tiebreaker` | It is audited, and drops the tiebreaker from the map, whose log would no longer tell which site went on. |

## Options that were dropped

| Option | Why not |
| --- | --- |
| A token in `secrets.json`, or a tiebreaker that `init` puts beside it | The manual has two copies kept, and each would give a turn. |
| No tiebreaker unless `init` is given one | It was built first. Every script that followed the manual of 0.7.0 would have needed the unsafe flag. |
| A count in the map, and an exclusive file `takeover-N` | A survivor on old disks would find its own name in file N, and pass for a repeat. A refused command could not remove the file, since another may rely on it. |
| `O_EXCL`, hard links or file locks | The first leaves half a file after a crash, and shares often lack the others. Renaming a folder that is not empty is exclusive and whole. |
| Claims that time out | The claimant's change may commit after any timeout, and clocks are not trusted. |
| Let any later change of both sites void a claim | A survivor on old disks has forgotten that change, so both could go on. |
| Have the nodes read the folder | Every node of cell 0 would need the mount, and a hung one could stall them. |

## What it changes elsewhere

After a replacement with a claim, no removal waits for the old nodes any more. That was a second for each erasure and S3 overwrite where their addresses swallow traffic.
The regular round of questions stays, since the other side may have used the flag. So does the guard in `reshape/rival.go`, for the flag and for level 3.

## Limits

Nothing can tell a copy of the folder from the folder. With the flag, all of 0.7.0's guards and gaps apply. The log was tested on local file systems only, and on no NFS or SMB server.

## A wrong guess

The first test of the faster erasure took ten seconds, which looked like the wait for the old nodes. It was the new site outlasting the leases of earlier restores.

## The exact rules

[The runbook](../docs/runbook.md#the-tiebreaker) has what an operator acts on. These are the fine cases, as of 0.8.0.

- `init --tiebreaker FOLDER` chooses a new cluster's. Without that flag it is on the machine that ran `init`, and an upgraded cluster has none. `status` warns of both, until an administrator runs `set` with both sites up.
- The folder must exist, and every administrator who may replace a site must be able to write in it. Clusters may share one.
- There must be only one of it. Do not synchronize it between machines, and never restore it from a backup: run `set --old-is-lost` instead.
- Run `check` with each rehearsal, on the machine that you would use on the day. A machine that mounts the folder elsewhere gives its own path: to `check`, to `set --old`, or to `site replace --tiebreaker`.

If the tiebreaker is lost or unset, or has a claim that cannot be ended, add `--without-tiebreaker`. First make sure that the other site will not run on, since nothing else then prevents [two clusters](../docs/runbook.md#two-clusters).
That goes into the audit trail as `without-tiebreaker`, and leaves the cluster without one until you run `set` again. `--yes` and `--accept-loss` do not imply it. Below format level 4, no replacement claims a turn.

### Two clusters

Each site can be replaced through the other during a cut only with `--without-tiebreaker`, or below format level 4. There are then two clusters of one identity, and each takes backups that the other lacks.

The nodes of cell 0 keep asking the nodes that they replaced. Within 30 s of the link's return, both clusters say so in `status`. They go on taking backups, but erase, redact and expire nothing, and commit no parked backup.
After a replacement without the tiebreaker, each removal also asks those nodes itself, and waits up to a second for them.
The ban lasts only while the other cluster answers, and a node that restarts asks only those that it replaced. So stop both of the other cluster's sites together.

If only the two cells 0 were replaced, both clusters list the same other cells, and those serve just one of them once the cut has ended. That one must stay.
The lines of `status` about the second cluster name a node of its own cell 0 at each site, and one of those is a node that its `cell replace` added.
A client older than 0.7.0 moves to the cluster that stays, and rewrites its config. The other's machines do not move by themselves.
