# C70a: On busy cores a hang-up could be heard too late

Fixed on Linux, in builds without cgo, which the packages are and the README asks for. A build with cgo keeps the race.
macOS has no such call, so its client waits a second at the end of a stream. That narrows the race, and has never run.

**How it showed.** Found by reading `TestR17_AHangUpNeverCutsADumpShort` for races. No backup was seen to meet it.
A small program with the backup's own check, whose child sent a hang-up and ended, missed the signal in 10 of 52,650 runs on busy cores. In a backup, that would commit a dump that was cut short.

**Cause.** At the end of a stream, the backup sends itself a second signal and waits for it. That proves that a thread has taken the hang-up, but not that it has passed it on.
Most likely that thread lost its core in its handler, while another handled the second signal. In the eight misses that were looked at, the hang-up had arrived a second later.

**Fix.** The check also has every thread make a system call, which none can do until it has left its handler.

**Test.** With the fix, the same program missed none of 20,608. The suite has no test that fails without it, since the race is too rare: a loop in one process missed none of 430,000.

**Cost.** One short stop of the client's threads for each stream.
