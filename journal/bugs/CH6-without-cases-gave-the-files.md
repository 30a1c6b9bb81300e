# CH6: `--without-cases` exited 0 and gave the patient's files

Fixed in 0.9.0. Released in 0.8.0.

**Found by** three testers (models), with `without-cases-restores-the-snapshots`, `openfs-serves-the-files-of-a-case` and `recover-without-cases-leaves-the-files`.

**How it showed.** A restore gave the files from snapshots in the same backup. `OpenFS` counted a file as left out, and served it. A recovery that was repeated with the flag called a source back that the first try had restored whole.

**Causes.** The nodes gave a restore the officer's list of lookalikes, which comes in rounds: none beside the path itself, only the likeliest kind, and 64 at most.
Only `Snapshot.Entries` obeyed an omission. A recovery's journal knew nothing of the flag.

**Fix.**

- A restore gets every lookalike that is not ruled out, and the reply says that the list is whole. Without that word the client refuses a backup that a case touches.
- The snapshot's index, walk and diff leave files out as its entries do, so no package above it can get at them. `OpenFS` also asked only about the paths that it ignores.
- A recovery that leaves cases out looks on the disk for their files before it calls a source back. The journal notes where files were left out, so a repeat without the flag is refused too.

To put the flag into the journal's key was simpler, but would have failed every source that was back, and not only the few with such files.

**Cost.** Somebody else's namesake is left out until it is ruled out. A restore of some paths searches them for lookalikes for up to 2 seconds, even if the backup has the case's path elsewhere.

**What is left.** An officer sees a backup's lookalikes only once it has been redacted, so those in a locked backup that also has the path cannot be ruled out.
A renamed copy is missed if its only unchanged files are past a case's first 4,096 fingerprints, and no review has shown it yet.

**Tests.** `TestCH6_*` in `internal/node/tests/findings`.
