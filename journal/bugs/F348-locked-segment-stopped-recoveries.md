# F348: One locked WAL segment stopped every recovery of PostgreSQL

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** A policy locked one segment of timeline 1 for seven years. The server went on in timeline 2, whose `.history` file expired after 37 days. From then on, `wal-fetch` called that file a gap, and no recovery started.

**Cause.** Any stored segment of an earlier timeline was taken as proof that the file had gone before its turn.

**Fix.** A history file that the server has in `pg_wal` is no gap, since PostgreSQL then reads that one. Each base backup of a timeline has its file. A server that lacks it is stopped as before.

**Weighed.** Asking whether the earlier timeline's log is unbroken up to the later one would let a server of that earlier timeline pass when a segment and the history file are both lost.

**Cost.** None.

**Test.** `TestF348_AnOldSegmentThatOutlivesAHistoryFileStopsNoLaterRecovery`, with a real PostgreSQL. The tester's script passes too.
