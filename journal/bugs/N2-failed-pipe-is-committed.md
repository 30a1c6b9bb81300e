# N2: A piped dump that died was committed

Fixed. A pipe or socket on standard input is refused with exit 2, unless the caller vouches for it.

**Found by** a model that went through the known issues, limits and leads of 0.5.0.

**How it showed.** In `dump | lockvault backup --stdin-name dump`, a dump that was killed at 60% became `latest`, with exit 0. At that size it was not even marked as shrunk. The manual only warned of it.

**Cause.** A pipe ends in the same way whether its writer finished or died. 0.5.0 searched `/proc` for the writers and kept an idle `cat` in each of their process groups ([C67](C67-hang-up-still-cut-a-dump.md), [C70](C70-trapped-hang-up-cuts-dump.md)). That could see one cause of death, the hang-up, and not always. It could not see a lack of memory, a lost connection or an error.

**Fix.** Two rules replace the search, and about 300 lines go.

1. A pipe or socket is refused, and the message has the same command line with `--`. `--trust-pipe` and `LOCKVAULT_TRUST_PIPE=1` lift that.
   A command gets a stand-in for such a pipe, which holds one newline. If the newline is gone when the command ends, it read its input, and the backup exits 2. The real pipe is never touched, so the verdict does not depend on timing.
2. A hang-up that reaches the backup fails a command's or a pipe's stream.

**Options that lost.**

| Option | Why not |
| --- | --- |
| Trust the exit status under `nohup` | `nohup lockvault backup -- sh -c 'node dump.js \| cat'` commits a part, since the dump heeds the signal and the shell hides its death. Telling that from a harmless hang-up needs the list of processes again. |
| Refuse a pipe on the standard input of a command too | cron and ssh give every job one, and a here-document is one. |
| Take the filter's exit status as the caller's word | This was the first fix, and it was wrong. `dump \| lockvault backup -- gzip` saved a cut-off dump with exit 0. |
| Give the command `/dev/null` | `gzip` then saves an empty dump with exit 0. |
| Refuse once a byte arrives on the pipe | `false \| lockvault backup -- gzip` sends none. And in `ssh host bash <script` or a `while read` loop the pipe holds bytes for someone else, which must stay there. |

**Cost.** Schedulers that pipe must change. A job under `nohup` no longer outlives its terminal, and needs `setsid`. A hang-up that kills a writer upstream of a trusted pipe, and misses the backup, is no longer noticed. `-- ssh host dump` under cron needs `</dev/null`: it reads an empty pipe, exactly as the filter of a dump that never started does.

**Tests.** `TestR17_APipeIsRefusedUnlessTheCallerVouchesForIt` has the killed dump, and the cases of C67 in which no signal reaches the backup. `TestR17_AHangUpNeverCutsADumpShort` keeps every row in which one does. `TestAJobInASessionOfItsOwnOutlivesHangUps` replaces the test of `nohup`. The three tests of lost terminals and other sessions went with the search.
