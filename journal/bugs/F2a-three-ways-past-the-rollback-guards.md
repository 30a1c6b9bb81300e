# F2a: Three more ways lead past the guards of a rollback

Fixed.

**Found by** a tester of the fixes (a model). Release 0.6.0 has it too.

**How it showed, and the causes.** Each way exits 0.

- `/srv/records` is bind-mounted at `/export/records`. A rollback of that path from a backup of `/srv` deletes its files, and makes it a copy of `/srv`. `spellings` in `restore/fit.go` walks up the destination's own path, which never meets the top.
- One job saves `/srv`, and another a stream named `records`. On a rescue system, `restore latest /mnt/srv --overwrite` deletes the folder `records`. `CheckRollback` assumes that a stream replaces only a file.
- One job saves `/srv` and another `/srv/app.db`, in turn. `restore latest /srv --delete` rolls back only that file, and says nothing of the other job. `CheckRollback` allows any destination that holds all of the chosen backup.

**Fix.** The bound folder is no copy of the top, so [the rule of F1a](../rollback-places.md) refuses it. Its path inside its volume also shows that it lies under the top.
`CheckRollback` lets a stream in only if nothing but a plain file has its name. It refuses a backup's own place too, if that is the top of another series which holds more of it.

**Cost.** With two jobs under one top, `latest` needs a `--path` or an ID to roll that top back. A job whose paths only became fewer is not refused, unless its top changed too.

**Tests.** `TestF2a_AFolderUnderTheTopIsNotWipedThroughABindMount`, and the cases named F2a in `TestF1_LatestOverwritesNoPlaceThatMayBeAnotherJobs`.
