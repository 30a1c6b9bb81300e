# F1a: A rollback wipes a folder beside the named paths

Fixed. `--delete` removes files only from the folder that was saved, or from a copy of it.

**Found by** a tester of the fixes (a model). Release 0.6.0 has it too.

**How it showed.** Both ways delete files that no backup has, and exit 0.

- One job saves `/var /home`, and then another saves `/etc /lib`. `restore latest /var --delete` replaces the contents of `/var/lib` by those of `/lib`.
- `/data` is newer than a backup of `/`, and has a `tmp` among 21 names. `restore latest /data --delete` makes it a copy of `/`.

**Cause.** `mayMean` in `client/rollback.go` lets any destination pass if the other series has the same top. `isNoCopy` in `restore/fit.go` counts no spared name as lacking, and all outside the named paths is spared, so an ID does not help. In a newer folder it takes one shared name as proof of a copy.

**Fix.** The guards listed wrong destinations and let all others pass. Now a destination must show that it is a right one: see [where a rollback may delete](../rollback-places.md). `isNoCopy` is gone.

**Cost.** A rollback of another folder walks the tree and that folder once more. One that is no copy needs `--yes` or `--path .`.

**Test.** `TestF1a_DeleteRemovesFilesOnlyFromTheTopOrACopyOfIt`.
