# C48: A lost terminal committed a cut-off dump

Fixed, but for a known limit. No cut-off dump is committed, and a hang-up fails one that could have gone on.

[I13](I13-bad-jobs-and-nohup.md) tells of a further attempt, which committed a cut-off dump and was undone.

Since [N2](N2-failed-pipe-is-committed.md), any hang-up that reaches the backup fails a stream, under `nohup` too. That is the safe answer, and it stays.

For a pipe, no fix exists. Take a writer that ignores the hang-up and finishes, and one that traps it, writes the same bytes as the first part of a longer dump, and exits 0. The backup sees the same signal, bytes and end in both.
For a command, the same holds of any program that feeds it from outside, as through a FIFO that it opens by itself. To rule that out, the backup would have to trace all that the command opens. Three attempts without that each committed a cut dump or lost control of the command.

**As of 0.5.0:** Partly fixed. The cut-off dump is not committed and `nohup` reaches a command after `--`, but without `nohup` a hang-up still fails that command.

**How it showed.** Found by a tester of the clients. In `dump | lockvault backup --stdin-name`, SIGHUP killed the dump, and its first part became `latest` with exit 0. A command after `--` was killed, even under `nohup`.

**Cause.** The backup caught SIGHUP and dropped it, whatever its input. A caught signal goes back to its default in a child, even if the parent was started with it ignored.

**Fix.** [C70](C70-trapped-hang-up-cuts-dump.md) gives the rule. Under `nohup`, the command inherits the ignored signal.

**Open.** A hang-up fails a command that runs without `nohup`, as in 0.4.0. It also fails a job under `nohup` in which a program starts or ends at that moment, since that cannot be told from a death. Both exit 1 and commit nothing.

**Failed attempts.** Having the command always ignore SIGHUP let a shell hide its child's death ([C67](C67-hang-up-still-cut-a-dump.md)). A session of its own kept `timeout` from stopping it ([C71](C71-timeout-misses-a-commands-programs.md)).

A further attempt was narrower. Under `nohup`, and with no pipe inherited, the command ran in a session of its own and hang-ups were not counted.
With the real programs, a plain dump then kept all of its 40 rows, and `cat <(dump)` still failed. But `dump >fifo & nohup lockvault backup -- cat fifo` committed 19 rows with exit 0. It was not kept.

**Tests.** `TestR17_AHangUpNeverCutsADumpShort`, `TestAJobInASessionOfItsOwnOutlivesHangUps` and `TestKnownBug_C48AHangUpFailsADumpThatCouldHaveGoneOn`.

**Checked again for 0.8.0.** The proof holds for a pipe. For a command it holds as long as the backup does not trace what the command opens: `cat fifo` gives the same bytes, signal and exit code whether its feeder finished or was hung up.
