# N2: A piped dump that died was committed

Fixed. A pipe or socket on standard input is refused with exit 2, unless the caller vouches for it.

**How it showed.** In `dump | lockvault backup --stdin-name dump`, a dump that was killed at 60% became `latest`, with exit 0. At that size it was not even marked as shrunk. The manual only warned of it.

**Cause.** A pipe ends in the same way whether its writer finished or died. 0.5.0 searched `/proc` for the writers and kept an idle `cat` in each of their process groups ([C67](C67-hang-up-still-cut-a-dump.md), [C70](C70-trapped-hang-up-cuts-dump.md)). That could see one cause of death, the hang-up, and not always. It could not see a lack of memory, a lost connection or an error.

**Fix.** Two rules replace the search, and about 300 lines go.

1. A pipe or socket is refused, and the message has the same command line with `--`. `--trust-pipe` and `LOCKVAULT_TRUST_PIPE=1` lift that.
2. A hang-up that reaches the backup fails a command's or a pipe's stream.

**Options that lost.**

| Option | Why not |
| --- | --- |
| Trust the exit status under `nohup` | `nohup lockvault backup -- sh -c 'node dump.js \| cat'` commits a part, since the dump heeds the signal and the shell hides its death. Telling that from a harmless hang-up needs the list of processes again. |
| Refuse a pipe on the standard input of a command too | cron and ssh give every job one, and a here-document is one. So in `dump \| lockvault backup -- filter` the filter's exit status is the caller's word, as `--trust-pipe` is. |

**Cost.** Schedulers that pipe must change. A job under `nohup` no longer outlives its terminal, and needs `setsid`. A hang-up that kills a writer upstream of a trusted pipe or of a command, and misses the backup, is no longer noticed.

**Tests.** `TestR17_APipeIsRefusedUnlessTheCallerVouchesForIt` has the killed dump, and the cases of C67 in which no signal reaches the backup. `TestR17_AHangUpNeverCutsADumpShort` keeps every row in which one does. `TestAJobInASessionOfItsOwnOutlivesHangUps` replaces the test of `nohup`. The three tests of lost terminals and other sessions went with the search.
