# F413: A restore waits for other programs' writes

Open. It costs only time. [The recorded check](../checks-of-0.8.0.md#the-recorded-check) saw ten minutes, on a disk that other tests saturated.

**Cause.** A restore of over 64 entries makes them durable with `syncfs`. That writes all that any program has left for the file system, and no signal ends it.

| Option | Why it was not taken |
| --- | --- |
| Sync each file | Every restore of many small files would pay for it, on a quiet disk too. |
| Stop waiting at a signal | The process still cannot end while one of its threads is in that call. |

**Test.** `TestKnownBug_F413_ARestoreOfManyFilesWaitsForOtherProgramsWrites` looks whether another file's pages were written.
