# W1: A policy expired the only backup of a second path

Fixed. A policy keeps what it would keep of each set of paths alone.

**How it showed.** A machine's credential has one source. It saved `a.dump`, `b.dump` and `a.dump` again, under `--daily 35 --lock-monthly 7y`. The day's first backup was kept and locked, and so was the newest kept. Both were of `a.dump`, so the only backup of `b.dump` expired after two days. The manual only advised a source for each set of paths.

**Cause.** The catalog did not know what a backup held, since paths are sealed under its key.

**Fix.** The record has a tag of 32 bits, keyed by the master secret, of the source and its sorted paths. The planner keeps the union of its old plan and a plan for each tag. So nothing expires sooner than before, and a source with one series is planned as it was. Old backups have no tag and follow the old plan; a series of their own would have kept their last 47 for ever.

**The difficulty** is names that change each night. If each is a series, none is thinned, and each is its month's first and is locked for seven years.

| Option | Verdict |
| --- | --- |
| Exact paths, as restic does | Safe from loss, but dated dumps would all be locked, which cannot be undone. |
| Leave out all digits | `db1` and `db2` displace each other, which is the bug. |
| Count together all names that have come once | The first backups of three weekly jobs displace each other. |
| Leave out only the run's own date, and lock in a series only from its second backup | Chosen. A name that it does not understand costs space, and neither data nor a lock. |

**A further find (W1a).** Any four digits after the date passed for a time of day. So `db-2027-01-08-5432.sql` and `db-2027-01-08-5433.sql` were one series, and the only backup of the second expired. They must now be a time that a clock can show, with no digit after it.

**Another (W1b).** That left `db_20270108_1002` and `db_20270108_1003` as one series. Digits now count as a time only on evidence: a `T`, a colon, or that they name the run's own start, to within 10 seconds. The manifest gained the client's zone for that.

| Option | Verdict |
| --- | --- |
| Only a `T` or a colon | An hourly `date +%Y%m%d_%H%M` would be 24 series, each with locks of its own. |
| The start, in any zone | It needs no field, but one number in fifteen would pass. |
| Any time in the hours before the start | It suits a dump that is written to a file first, but 1002 and 1003 collide in every run at noon. |

Two backups whose numbers each equal their own starting time still count as one series. No rule can part them, since a single job that puts the time in its name sends the very same requests. Since [E9](E9-number-that-equals-the-start.md), policies keep both all the same.

**The mark `shrunk` (W1c).** A backup was compared with its source's last, so the smaller of two series was marked every night, and a real cut in it could not be told from that. It is now compared with the last of its own series. That is found by reading the source's records backward, 1,024 at most; an index would have changed the catalog's state for a mark. A source with one series reads nothing more than before. Listings gained the series, so that the report does not let a whole backup of one hide a shrunk one of another. Tests: `TestR17_ABackupHasShrunkOnlyAgainstItsOwnSeries` and `TestAnotherSeriesDoesNotHideAShrunkBackup`.

**Cost.** One HMAC and one regular expression for each backup, and six bytes in its record. A source that spans the upgrade gets one more lock in each tier, for the first tagged backup. A series that ends keeps its last backups, as a retired source does.

**Tests.** `TestR17_APolicyKeepsTheNewestBackupOfEachThingThatASourceSaves` in `expiry`, and three in `policy`.

**What the tag gives away.** Old log files keep it past an erasure. Whoever has those and the master secret can test a guess at the paths that an erased backup named, though not at anything in them. 0.5.0's tag of 16 bits allowed the same with less certainty. With 16 bits here, about one of 52,000 machines with two series would have had them counted as one, which loses data.
