# P6: A planned handover stopped a cell for up to 40 s

Fixed. While a handover is open the leader ticks fast, and asks its heir again at each tick.

**Who found it.** The review of 0.4.0.

**How it showed.** Replacing the node that led stalled backups for 16 to 19 s on real nodes. In simulated time, with reads going on, nothing committed for 40 s.

**Cause.** Raft asks the heir once, and the heir ignores that while it has a change of the roster to apply. The leader drops all proposals until the transfer
times out, after 20 ticks. An open transfer did not count as waiting, so a tick took 2 s.

**Fix.** As above. An heir that has died now costs 20 fast ticks, which is 2 s.

**Test.** `TestAPlannedHandoverStallsTheLogBriefly` failed in all of five runs without the fix. With it the slowest write of 60 handovers took 0.1 s.

**Cost.** None.

**Attacked.** Its script passed three times, with 31 replacements. By reading, the request is repeated only once the heir has the whole log, and one that has stood for election ignores it. It held.
