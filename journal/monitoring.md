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
