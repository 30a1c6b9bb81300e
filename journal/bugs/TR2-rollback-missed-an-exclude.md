# TR2: A rollback missed an exclude in its destination

Fixed in 0.9.0. Released in 0.8.0, and left by the fix of CH1.

**Found by** a tester (a model), with `rollback-misses-an-exclude-in-its-destination`.

**How it showed.** With a doubled slash, a wildcard or a symlink in the destination's part of an exclude, a rollback destroyed the live files. It said "matched nothing" afterwards.

A later tester showed the same for a symlink inside the destination, as in `/app/current/uploads`. In a rollback to a backup of `/`, a bind mount or a wildcard over a symlink did it too.

**Cause.** The destination was cut off the pattern as text. The first fix added one resolved spelling, and only where the text matched nothing.

**Fix.** One rule: a file is spared if the exclude names it on this machine by any route. The pattern is followed on the disk name by name, as a shell would (`source/trail.go`). Each spelling that this gives is matched against every path at which the mount table shows the destination or a part of it (`source/readings.go`). That holds for `./current/uploads` and for a path on the source too. A rollback refuses, before any change, a pattern that can match nowhere.

A symlink on the way must outlast the rollback, or the same command would delete the files when it is repeated. So one that the backup lacks is spared, and one that the backup has otherwise refuses the rollback, with the real path to give.

| Other option | Why not |
| --- | --- |
| Refuse every exclude that passes through a symlink | `/lib/modules` and `/var/run/x` do on most machines. |
| Compare each file's inode with those of the pattern's matches | It costs a call for each path, and cannot leave out what is not there yet. |
| Keep a symlink that differs | `current` would stay on the bad release, with exit 0. |
| Look for symlinks under `**` | `--exclude a/b` would read the whole machine to roll back one folder of `/`. |

**Cost.** A list of excludes for a whole machine is refused in a rollback of one folder. An exclude that spells out a symlink's name also spares what that leads to. A pattern such as `current/uploads` follows a symlink only from the destination's top. [TL2](TL2-new-symlink-stopped-a-rollback.md) and [TL3](TL3-rollback-destroyed-excluded-files.md) say which symlinks are believed.

**Tests.** `TestTR2_*` in `internal/client/restore`. One row of `TestTR2_ARollbackPlacesAnAbsoluteExcludeOrRefusesIt` expected a wildcard over a symlink to be refused. It now expects the files to be spared and the rest rolled back.
