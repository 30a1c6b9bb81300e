# N7: A backup expired seconds after a cut in which its hold was refused

Fixed. Nothing expires until the sites have been in touch again for as long as they were apart, up to a day.

**Found by** a tester of 0.5.0 (a model).

**How it showed.** A backup had 30 s to live. The link was cut for 80 s, and a legal hold exited 5. The backup expired 2 s after the link returned.

**Cause.** A hold needs both sites, and the countdown does not. Expiry is automatic, so it always won the race with the officer.

**Fix.** Each node measures the silences of its twin on the monotonic clock (`twin/separation.go`). The leader logs them with its ticks, and the catalog keeps one number, the pause (`catalog/pause.go`). Both sites refuse an expiry while their own pause lasts, so a home that was off is stopped by the twin that counted. The driver reads both pauses first, so a put-off expiry costs no log entry of its own.

**Weighed.**

- *A pause in the leader's memory.* A restart or an election would forget it, and those come with outages. A new leader instead raises the logged pause to its own count, which counts nothing twice.
- *Stopping the countdowns while apart.* Locks would end later by the whole outage, without a bound, and policies would shift for good.
- *Counting the time in which both sites were off.* Only a wall clock can measure it, so a wrong clock at a restart would stop expiry for a day. The countdowns stand still then anyway, so the officer has as long as when the power failed.
- *Sparing only the backups from before the cut.* A refused hold on a source covers later backups too.

**A wrong first draft.** A new cluster's sites may take long to meet, which is no separation. The first draft stopped measuring until the twin next answered. A cut within a second of the first backup would then have gone uncounted. Now the count is only reset, for as long as the cell has never had a backup.

**Tests.** `catalog/pause_test.go` and `expiry/apart_test.go`: a cut, a home that is down, and a cut that ends in a power cut with clocks two days fast. The reproduction's hold now succeeds at its second try, a minute after the link returns.

**Cost.** One tick every 4 s while apart. Space comes back up to a day later. A link that is down over half the time stops expiry. `gc --wait` waits out a pause of up to 10 s, so that an election or a quick restart changes nothing for scripts.

A hold on a source also needs cell 0, which this fix overlooked: see [F180](F180-expiry-while-no-hold-can-be-made.md).
