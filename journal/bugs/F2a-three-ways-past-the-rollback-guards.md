# F2a: Three more ways lead past the guards of a rollback

Open.

**Found by** a tester of the fixes (a model). Release 0.6.0 has it too.

**How it showed, and the causes.** Each way exits 0.

- `/srv/records` is bind-mounted at `/export/records`. A rollback of that path from a backup of `/srv` deletes its files, and makes it a copy of `/srv`. `spellings` in `restore/fit.go` walks up the destination's own path, which never meets the top.
- One job saves `/srv`, and another a stream named `records`. On a rescue system, `restore latest /mnt/srv --overwrite` deletes the folder `records`. `CheckRollback` assumes that a stream replaces only a file.
- One job saves `/srv` and another `/srv/app.db`, in turn. `restore latest /srv --delete` rolls back only that file, and says nothing of the other job. `CheckRollback` allows any destination that holds all of the chosen backup.

**What to try.** No fix has been tried. Read the mount's root from mountinfo, look for a folder with the stream's name, and refuse if another series names the destination itself.

**Test.** `TestKnownBug_F2a` shows the second way.
