# F46: The pause in expiry ran at a fifth of its speed

Fixed.

**Found by** a developer (a model), in a recorded check with only site kills and long cuts:

    python3 -m checker --seed 1 --seconds 200 --pace 3 --bulk 8 --tree 300 --only kill_site,cut_for_long \
        --prove 0 --just-saved 0 --stall-limit 20 --without mounted,objects,database,ransomware,jobs

**How it showed.** `gc --wait` said that expiry was put off for 121 s. After 121 calm seconds it still said 94 s.
The run had 163 violations, and one run of 0.6.0 had none.

**Cause.** A node hears its twin once a second, so time in touch comes in steps of a second. The leader put a whole step into
the next tick. The catalog counts no more of it than the tick's own length, and the rest was dropped. With a tick every 200 ms,
four fifths were lost.

0.6.0 has that flaw too, but it takes something that keeps asking for ticks, such as `gc --wait` in a loop.
The fix of [F21](F21-delay-ran-while-undo-was-refused.md) made it a regression. A change of policy that is due now waits out the pause,
and has both sites tick each time that it looks, which is ten times in a policy delay. The check sets a delay of 1 s, so it looked at the
least gap, 200 ms. With the default delay it looks every 30 s, and nothing is dropped.

On 16 real nodes with `--policy-delay 1s`, after a cut of 55 s, the pause fell as follows (one run each):

| | 0.6.0 | With F21's fix | With this fix |
| --- | --- | --- | --- |
| Calm | 6.0 s in 8.2 s | 7.4 s in 8.2 s | 6.6 s in 8.1 s |
| `gc --wait` in a loop | 1.1 s in 7.3 s | 1.1 s in 7.2 s | 7.3 s in 7.6 s |
| After `policy set` | 11.7 s in 12.3 s | 2.3 s in 12.2 s | 12.2 s in 12.2 s |

**The violations.** None is a loss or wrong data. The flaw only made expiry and changes of policy late.

- `expiry-put-off-too-long` (1) is the flaw itself. The wait that `gc` had reported proved too short.
- `not-expired` (159) are backups that the pause still kept when the check took its last listing, 12 s later.
- `duplicates` (2) are 15 chunks that each site kept twice. A second copy stays until the last backup that uses it goes, and 502 backups
  were put off. That would explain them, but the record does not say which backups used them, so it is not proved. Only space is at stake.
- `fault-gave-exit-1` (1) has another cause. `case close` exited 6 in a cut and had acted, so `case redact` rightly said that the case was closed.
  The judge did not allow for that, and this fix does not change it.

**Fix.** The leader keeps the time in touch that does not fit in a tick, for the next one. A long silence, a failed tick or a new term
drops what it has kept, so that never shortens a later pause. The catalog still counts no more than a tick's length.
No command or record changes, so the fix works at any format level.

**Cost.** None.

**Test.** `TestF46_ThePauseRunsAtFullSpeedWhileAPolicyChangeWaits`: without the fix, a change waits 162 s after a cut of 30 s.
`TestF46_TimeInTouchThatWaitsForATickNeverShortensALaterPause` guards the fix itself.

**What misled.** The three files that count the pause had not changed since 0.6.0. Only the rate of ticks had.
