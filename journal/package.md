# Running the package as a hospital would

Release 0.1.0 built a Debian package, and a test unpacked it. Nobody had installed it or run its units.

## Method

A minimal Debian 12 from `debootstrap`, booted with `systemd-nspawn` and no network, on a shared 32-core machine. Sixteen nodes ran as
`lockvault-node@` units on eight loopback addresses. The manual's commands were typed in its order: install, enrol, set policies,
back up, lose a node, answer an erasure request, restore, read the audit trail, replace a node, and recover from one site.

| Check | Result |
| --- | --- |
| `systemd-analyze verify`, and `security` | Silent; exposure 1.5. The node runs as its user, with no capability and a seccomp filter. |
| Upgrade from 0.1.0, one host at a time | Healthy after each of 8 hosts. All 32 backups between them succeeded, by old and new clients at both sites. |
| 52,000 machines from a script | `invite` took 17 s. Sixteen loops of `enrol` took 349 s with no failure, at a load average over 100. |

## What it found

| Fault | Why tests missed it | Change |
| --- | --- | --- |
| The nightly unit saved `/etc`, which on a node's host holds the master secret. Any restore operator could then make any credential. | No test ran a client and a node on one host. | The unit leaves out `/etc/lockvault`. It is in the unit, since an edited `/etc/default` file survives upgrades. |
| The runbook's forced start could only be run as root, which would leave root's files in the node's folder. | Tests run nodes as one user. | The unit takes flags, and root is refused. |
| A removed node would be restarted every two seconds for ever. | No test has a service manager. | `Restart=on-failure`. |
| `node config` lost the metrics port, and so did new hardware. After a change of shape, recovery took one command a node, and each folder's path from memory. | They checked only that the node served. | The secrets note them. The map was the other place, but 52,000 clients fetch it, and it is out of reach on the day of a recovery. |
| A spreadsheet's `"laptop-17"` or `laptop-17,` was enrolled under just that name. | The test's list was clean. | It is read as CSV with one column. A heading cannot be told from a name; the report shows it as a missed source. |
| One test failed without root, on a fault of GNU tar 1.34. | They had run as root. | The test avoids it, and the manual names it. |

## A second trial

The same week was typed again after 0.2.0, with an upgrade in the middle, a scrape by Prometheus, and at the end a recovery from one site's disks and the kept files, and a new second site.

| Fault | Change |
| --- | --- |
| A case missed a backup whose top was another folder. | [Absolute paths](redaction.md#paths-and-the-moving-top). |
| Each redacted copy was charged whole against the source's quota. | [They are measured](quotas.md#what-to-charge). |
| A unit started under a mistyped node name was restarted for ever, with "Protocol error". | It fails at once. |

The plan, the list of names, a token, an exclude file, a config, a receipt and a saved `audit verify` were then saved again in some 200 ways that editors and spreadsheets do.
All were read right or refused, except a title above the names, which is taken for a name.

## A newcomer's trial of 0.6.0

A model that had read no code, journal or design page followed the README, the operator's pages and the changelog, with the package of 1c0bf4a8.
It was installed with `apt` over overlays. Twelve hosts were network namespaces on a bridge, each with its own mounts. No systemd ran, so the nodes were started
with the unit's command, user and state folder, but without its sandbox. The timer's command was typed by hand.

| Step | Result |
| --- | --- |
| Build and install the package, start 16 nodes, enrol a machine, back up 35 MiB | Worked. |
| Kill a site and drop its links | `status` named the runbook's sections. A backup exited 5 after 16 s, and with `--park` 9 after 2.4 s. |
| `recover`, as an operator and with a recovery credential | Both exited 0. The first copy was compared, and matched the last committed backup. |
| `site replace`, on four new hosts | Healthy 5 s after the nodes started. The parked backup was committed, and `check --read-data` passed at both sites. |
| Start again from one site's disks and the secrets file | Restored the same files. |
| Upgrade a cluster of 0.5.0 by the changelog | The lock and the hold stayed. Clients of both releases backed up. |
| Upgrade host by host, to a later build of the same release | All 45 backups that ran meanwhile exited 0 and read back right. The slowest took 0.54 s. |

| Stumble | Change |
| --- | --- |
| The page on policies had the administrator make himself an officer. | [N61](bugs/N61-manual-made-the-administrator-an-officer.md) |
| Without systemd, the node's user could not read the config where the manual put it. | The manual says who runs it, and from where. |
| On an enrolled machine, `list` and `agent` exited 2 for want of a config. | The manual gives the flag, and a first backup to try. |
| `site replace east NEW` used a shorthand from three sections earlier, and the new nodes' names came unannounced. | The runbook has the whole command. |
| Nothing said how a replacement server backs up before the site is replaced. | It parks, with a credential from the secrets file. That was run. |
| The first example of a job exited 8, since its `keep` needs approval. That `keep` also overrides the policies' protections. | The example has none. |
| The changelog's steps lacked `upgrade finish`, so `status` went on saying that an upgrade was under way. | The step is added. |

## The end-to-end tests on two cores

They took 470 s of the 600 that `go test` gives a package. Sharing clusters would have let one test's faults reach another, and a longer
limit cannot be set from inside a package. So they are five packages round one harness, each running one cluster at a time on a small machine.
As a user without root, on two cores of a loaded machine, they took 132 to 201 s each.

## The exact rules

[The manual](../docs/install.md) has what an operator acts on. These are the fine cases, as of 0.8.0.

- Removing the package stops the nodes, and leaves their configs, their data and the user. A purge also disables the timer.
- The client package takes under 30 MB. It lacks `lockvault-s3` and the commands `init`, `credential`, `dashboard`, `node`, `cell`, `site`, `tiebreaker`, `secret`, `demo`, `dev` and `bench`.
- The timer also tries again if a backup has got no further for six hours. After exits 2, 4, 7 and 8 it waits for the next night, since a person must mend those. It always leaves out `/etc/lockvault` and `/run/credentials`.
- `init` spreads each cell over as many racks and hosts as there are, and warns of one that holds more than two of a cell's nodes. With six racks or more it makes cells of twelve. Its default tiebreaker is `~/.local/state/lockvault/tiebreaker`.
- `node config SITE` may also write configs for nodes that have been removed. Those stop by themselves.
- On btrfs a node turns copy-on-write off for its file of key shards. A node that already has keys on a refused file system goes on serving, and `status` warns of it. A node refuses to start while its shards are in a `key_dir` that its config no longer names.
