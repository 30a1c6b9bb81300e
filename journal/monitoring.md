# The report, the dashboard and metrics

The problem: say which of 52,000 sources missed the night, without making the night slower.
All figures are from a shared 32-core machine.

## Where the summary is made

A per-source summary in the catalog would add a write to every commit, on 16 replicas. That was not built.
The report is a client instead: it streams the ordinary listing once, and keeps a few listings for each of a source's jobs ([how it judges them](judging-the-night.md)).

| Measured | Wall time | CPU |
| --- | --- | --- |
| `report` on 52,000 real backups of 10,400 sources, 16 nodes | 0.38 to 0.51 s | 0.16 s, and 0.3 s on the nodes |
| `report` on 52,000 invited sources with no backup | 0.25 s | 0.23 s |
| The overview, drawn from a made-up fleet of 52,000 (`BenchmarkOverview`) | 1.7 ms | |
| The overview over TLS, with 52,002 missed sources | 5 ms, 4.7 kB | |
| A scrape of a node that does not lead | 1 to 2 ms | |
| Package initialisation added to every command (`GODEBUG=inittrace=1`) | about 0.1 ms | |

The cost grows with the backups that are kept, not with the sources. Nothing over 52,000 real backups was measured;
at the same rate, 50 for each source would take 20 s. So the dashboard makes a report only while someone looks, one
at a time, and then rests ten times as long as it took. If that proves too slow, each cell can run the same tally
on a snapshot, still away from commits.

## Decisions

- **Who is expected.** Backups alone would hide a machine that never backed up, or whose backups have all expired,
  so credentials count too. Revoking them retires a source, and it stays visible in a list of its own.
- **Whose clock.** The window ends at the median of the nodes' clocks. By the viewer's slow clock, old backups would pass as last night's.
- **Space over time** cannot be worked out from listings, which forget what expired. The dashboard samples it into a file.
- **No field on a page that refreshes.** The refresh wiped a search as it was typed. A script could refresh around it, but the policy below would have to allow scripts, so the overview links to the search.
- **No script.** Charts are inline SVG, so the content security policy allows no script at all.
- **CSV.** The usual guard against formulas is a leading apostrophe, which cannot be told from a name that starts with one.
  Listings already have a reversible `\xHH` escape, so the report uses that.

## A wrong guess

The first rule for stalled cleanup fired when the last cycle was six hours late. But an idle site runs no cycles, so
it would have fired after every quiet morning. Reading [the manual](../docs/cleanup.md) showed it, and no test did. The
coordinator now reports when a cycle is held up, the rule needs both, and its test has an idle node whose cycle is a day old.

## Following the manual as a new user

| In the way | Now |
| --- | --- |
| The retention example exits 8 for the administrator, and no page said how to get two roles in one credential. | The page, the help and the refusal say how. |
| The timer backed up under the host's name, which is refused if the machine was enrolled under another. | `--source` defaults to the credential's own. |
| The erasure example's date was in the future, and refused. | A past date. |
| The example plan was only in the source, and `policy-delay` was not in the plan's table. | Both are there. |
| `backup` said "11 B, of which 218 B is new". | It says that metadata counts. |

## A set window, and alerts on what the report finds

"The last 24 hours" counted a daytime backup as the night's, so a four-hour night read as sixteen and a miss could hide. The dashboard now judges the
last set hours to have ended. A source that backs up afterwards stays missed, marked as caught up, and raises no alert: laptops do that every day.
`report` keeps 24 hours by default, since scripts rely on it.

Nodes cannot count missed sources: a source's backups may be in several cells, and its credentials in another. The dashboard already makes that
report, so it exports the counts, and one alert fires when it does not.

A failed node's disk could go in the map, but older maps lack it, and `node config --disk` would leave it wrong, which is worse than unknown. Each node
tells its cellmates at its start instead.

## The exact rules

[The manual](../docs/monitoring.md) has what an operator acts on. These are the fine cases, as of 0.8.0.

### What the report expects

The window is the last 24 hours by the cluster's clocks. `--window` takes another length, or local hours of the day, and then judges the last such window that has ended. A backup counts if it began by the window's end, is confirmed at both sites, and is still kept.

| What | Needs |
| --- | --- |
| A source with a backup, a credential or a token | Some backup in the window, unless only central jobs save it, at other hours. Expiry does not end that, but erasing its last backup does. |
| A bucket | An object that is not empty. A delete does not count. |
| Each [central job](../docs/jobs.md), on each source that it covers | A backup of that job in the window, or since its last due run opened. A job that is new, or whose hours have changed, owes its first whole run, or one that it has tried. |
| A central job with `every` | A backup in each of its parts as well, or it is `incomplete`. With set hours, that covers the last 24 hours of parts. If the job's `keep` had ended all its backups, the parts up to then are not judged. |
| Any other job with two backups, such as a dump from cron | A backup in the window, once it has been silent for twice its usual interval, which is the median of its last seven. With set hours, a nightly job is expected every night. |

A job is `ok`, `missed`, `incomplete`, `unknown`, or `waiting` if nothing is due. Only a whole backup that is not damaged makes it `ok`. Its agent gives the [cause](../docs/jobs.md#why-a-backup-is-missing) of a miss, from the runs in the window, or that is `unknown`. Cron's jobs have the cause `silent`.
A later backup marks a miss as `caught_up`, which ends its alert.

To retire a machine, revoke its credentials, or if it has none, invite its name and revoke that.

A job from cron is expected for 65 days, or until an edit of it saves some of the same paths. A single backup with no name passes for an edit only for three of the job's intervals. One with no `--job` name also ends when a central job saves those paths.
If you stop a job on purpose, or give a dump or an image another name, run `lockvault job retire BACKUP` as an administrator, with the newest backup that the report shows for it.
That keeps its backups, and is in the audit trail. The job is expected again once it makes another backup.

### What it lists

Tables show 20 rows each. `--all`, CSV and JSON show every one.

| JSON | CSV `kind` | Meaning |
| --- | --- | --- |
| `missed`, `causes` | `missed`, `cause` | Sources with no backup, the longest silent first. |
| `incomplete` | `incomplete` | Sources with a job that was missed, or whose backups all lack files or are damaged. |
| `unknown`, `unread` | `unknown`, `unread` | Sources that cannot be judged, and why. A site that has restarted alone cannot list the jobs, and no backup records its job before `upgrade finish`. A job that still fails is then `missed` on its agent's word. |
| `jobs`, in those rows | `job-STATE` | The jobs to blame. At the top level, `jobs` counts all by state. |
| `new_sources`, `waiting_sources` | | How many first appeared after the window, and how many have no job due. |
| `damaged` | `damaged` | Each source's newest backup with lost data, of any age. |
| `shrunk` | `shrunk` | A source's newest backup, or a job's newest since the window began, if it has [shrunk](../docs/retention.md#backups-that-have-shrunk). |
| `unusual` | `unusual` | The first [unusual](../docs/ransomware.md) backup of the window or the last three days. `alarm` names the last normal one. |
| `retired` | `retired` | Sources that would be missed, but are retired. |
| `growers` | `grew` | The ten sources that grew most, with each job compared with itself. |
| `window` | `window` | Its backups, from `first_began` to `last_backup`. `overran` counts those that ended after it. |
| `days` | `day` | The backups still kept from each of the last 30 local days. |
| `space` | `backups`, `chunks` | The size of all backups, and of one site's chunks. Their ratio includes compression. |
| `locks` | `locked`, `held` | Backups that cannot be erased. A lock counts until both its date and its countdown have passed. |
| `parked`, `held_back` | `parked`, `held-back` | Backups that one site has [parked](../docs/site-away.md) or [held back](../docs/runbook.md#a-backup-is-held-back). They are not counted as saved. |
| `partial` | `partial` | Each site that could not be asked for its parked backups and holds. Both are asked, even with `--site`. |
| `erasures` | `erasure-STATE` | [Cases](../docs/erasure-requests.md) that are `open`, `near` (due in 7 days), `overdue`, or `retained` by locks until `retained_until`. `unchecked` marks a state that may be old. |
| `rehearsal`, `failed_rehearsals` | `rehearsal-met`, `rehearsal-missed` | The last [rehearsal](../docs/recover.md#a-rehearsal), and the failures that still stand. |

The report reads the listings of the last 66 days. Of older backups it reads a few for each job, and any that is held, damaged or near the end of its lock, and the nodes count the rest.
A lock that ended before those days, by its date and by one site's countdown, is taken to have ended at the other site too. With over a million backups, the dashboard lists only the locked ones of those days.

While the sites' clocks are over a day apart, the report dates a backup by the site that agreed with its source, and `list` by the earlier.
In CSV, a name cannot become a formula: a leading `=`, `+`, `-`, `@`, quote or space, and any semicolon or unprintable byte, is written as `\xHH`.

### The dashboard

It runs no script and loads nothing from elsewhere.

| Page | Shows |
| --- | --- |
| `/` | Health, the last window, space, rehearsals and the report's findings. In an outage: what is at risk, what to do, and each failed node's host and disk. |
| `/sources?q=TEXT` | Every source. The search ignores case and spaces. |
| `/sources/KIND` | One of the report's lists, such as `unusual` or `missed?cause=CAUSE`. |
| `/source?name=NAME` | One source's jobs, its agent's last word, and its backups as they are now. |
| `/jobs` | Each central job, with links to the sources that it saved and missed. |
| `/backups/locked`, `/backups/held`, `/backups/parked` | Up to 200,000 of each. `?hold=NAME` gives one hold's. |
| `/holds`, `/erasures`, `/approvals` | Legal holds, open erasure requests, and what waits for a [second person](../docs/approvals.md). |
| `/locks.csv`, `/holds.csv` | Every lock and hold, listed afresh, one export at a time. If a site could not be asked, `/holds.csv` ends with a row whose `backup` is `partial`. |

Lists that may lack something count "at least", and are "Not known" if they are empty.

| Flag | Meaning |
| --- | --- |
| `--password-file FILE` | A password of 12 characters or more, in UTF-8 or UTF-16, which all viewers share. A login lasts 12 hours, or until a restart. |
| `--listen ADDRESS` | Any address but loopback needs `--tls-cert FILE` and `--tls-key FILE`, in PEM. Renewed files take effect within a second, with no signal. |
| `--history FILE` | Where it records each site's space while it runs, every four hours for 400 days. The default is the config's path and `.space`. |
| `--window HOURS` | When each source should have a backup: `20:00-06:00` unless set. A duration works as for `report`. |
| `--metrics-listen ADDRESS` | Where to serve the report's counts to [Prometheus](../docs/monitoring.md#metrics). |

While someone looks, it reads the health every 10 to 30 seconds, and the backups every 10 seconds to 5 minutes, but never for over a tenth of the time.
It reads the backups sooner when the health changes or the window ends. Until it has, each page says that its figures are old, and shows none of them as good news.

### Metrics and logs

New hardware's metrics ports follow the cluster's newest node, unless its file says otherwise. Metrics name no file, and name a source only if its quota refuses it.
Every node exports `lockvault_node_*`, and each cell's leader `lockvault_cell_*` too, labelled with `node`, `site` and `cell`. `/metrics` describes each one.
Cell 0's leader adds `lockvault_rehearsal_*`. No node can tell which sources have missed, so the dashboard exports `lockvault_report_*`,
from a report that it makes every 15 minutes. While it cannot make one it keeps the last, whose age is in `lockvault_report_age_seconds`.

`packaging/prometheus/alerts.yml` has each alert's condition and delay.

A node never waits for the reader of its log, and outlives it. Past 4,096 unread lines it drops the next, and says so afterwards.

### The fields of status

`status` asks every node through one node of each cell. If that node is cut off from its cell or from the other site, others are asked too.

| `verdict` | Also set | Meaning |
| --- | --- | --- |
| `healthy` | `healthy`, `writable` | Every node is up and caught up, each cell reaches its twin and its site's other cells, no cell is full, and all data is at full redundancy. |
| `degraded` | `writable` | Every cell has a leader, its twin and six working nodes, and some cell has room at both sites, so backups commit. Repair runs by itself. |
| `impaired` | | Some backups are refused. Restores go on from whichever site has the data. |
| `data-lost` | `writable`, if backups commit | Some chunks that a backup needs, or a backup's key, can be read at neither site. |

Unless it is healthy, `advice` says whether data is at risk (`at_risk`, `risk`), what still `works`, and the `steps` to take.

`rehearsal` is the result of the last [rehearsal of a recovery](../docs/recover.md#a-rehearsal), or null. `failed_rehearsals` lists the failures that still stand, at either site.

`time` is the cluster's time. Each site takes the median of its nodes' clocks. If the two sites disagree, this machine's clock is the third, and the middle one counts.

`format_level` is the cluster's [format level](../docs/formats/levels.md), and `nodes` has each node's `release`. During an [upgrade](../docs/runbook.md#upgrading), `upgrade` says how far it has come and whether the next host may stop.

`problems` says why the cluster is not healthy, the gravest first. `warnings` names the clocks that
differ from `time` by more than a minute, or by more than `max-skew` if that is less. It also names
[slow nodes](../docs/cells.md#slow-nodes), and nodes whose
[keys are not overwritten in place](../docs/install.md#where-keys-are-kept). None of these endangers data or locks, or counts against health, but the last weakens erasure.
Other warnings name a [broken link](../docs/cells.md#broken-links), a source that its [quota](../docs/quotas.md#when-a-source-is-refused) refuses, a lack of [room for repair](../docs/storage.md#room-for-repair), and a use of [the secrets file](../docs/approvals.md#if-no-officer-is-left).

Each of `sites` has these fields:

| Fields | Meaning |
| --- | --- |
| `name`, `reachable`, `cells`, `nodes`, `nodes_up` | The site, and how much of it answers. |
| `nodes_down`, `nodes_catching_up`, `nodes_slow`, `leaders`, `cells_without_leader`, `wrong_clocks` | By name. |
| `down` | Each node that is down, with its `address`, `rack` and `disk`. The disk is empty if no running node of its cell has heard from it. |
| `full_cells` | Cells in which fewer than six nodes have 2 MiB of room, which a shard of the largest pack takes. |
| `failures_tolerated` | How many more nodes the weakest cell can lose with all its data readable at this site: 2 at best, and -1 if some already is not. |
| `degraded_packs`, `degraded_keys` | What lacks a shard and awaits repair. Each node names 16,384 of the keys that it lacks at most. In a cell of over 65,536 packs, the count for nodes that do not answer is as of the leader's last comparison with the pack directory. |
| `wide_packs` | The packs that are [coded 8+2](../docs/storage.md#wide-packs). |
| `lost_packs`, `lost_keys` | Packs with chunks that backups need, and keys, that [neither site can read](../docs/storage.md#what-neither-site-can-read). |
| `parked`, `oldest_parked`, `awaiting_officer` | Backups that [only this site has](../docs/site-away.md), the date of the oldest, and those that an officer must admit or erase. The cluster is not healthy until the others are committed. |
| `lone_holds` | Whether the site has legal holds that the other has yet to get. |
| `held_back` | Backups that the other site has wrongly removed, and that [this one alone keeps](../docs/runbook.md#a-backup-is-held-back). |
| `backups`, `open_uploads`, `restores`, `packs`, `key_slots`, `index_entries` | Counts. `restores` are those under way, with anything else that reads a backup. |
| `chunks`, `chunk_bytes`, `duplicate_chunks` | Stored and not reclaimed, before erasure coding; and the second copies among them. |
| `disk_bytes`, `free_bytes` | All that the nodes hold, and have room for. Nodes that share a disk each count its free space. |
| `cleanup_cycle`, `cleanup_age_seconds`, `oldest_dead_byte_age_seconds` | The slowest cell's last cycle and its age, and how long dead bytes have waited: since an erasure that has yet to be through its two cycles, or since a cycle reclaimed them. |
| `reclaimed_chunks`, `rescued_chunks`, `removed_backups` | Since the cluster was made. |
| `index_lookups`, `shard_reads`, `shard_bytes_read`, `bytes_to_other_site`, `cpu_seconds` | Since each node started. |
| `memory_bytes`, `most_memory_bytes` | What the Go runtime holds, in all and on the largest node. |
