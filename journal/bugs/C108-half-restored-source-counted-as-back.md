# C108: A recovery counted a source as back that another had half restored

Fixed. A recovery that begins to restore a source again tells the others, and they no longer call it back.

**How it showed.** Suspected by a tester of the clients, and then reproduced. An unfinished recovery had brought a source back. `recover --restart --only` restored it again, and failed for some paths. The first recovery, run again, said "restored earlier".

**Cause.** Journals heard from each other only when a source came back, never when it ceased to be.

**Fix.** Before anything is placed, `Journal.NoteBegun` writes the stage `redone` to each journal that has the place as `done`. Those recoveries then fail for that source and change nothing, until it is finished or its place is empty. They do not restore it themselves, since it may still be whole and in use.

**Limits.** A recovery that is running, and has passed the source over already, does not look again.

**Test.** `TestARecoveryTouchesOnlyWhatIsNotBack`, "a source that another has half restored is no longer back".

**Cost.** The journal has one more stage, under the same version. The others also refuse after a restart that was stopped before its renames.
