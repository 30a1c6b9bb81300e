# C119: The client's own cache made a mask count as real

Fixed. Files in the client's cache no longer count as a mask's own, so `--delete` spares what that mask hid. Since 0.6.0 the rule of [N12](N12-rollback-guessed-at-mounts.md) does this, in place of the code and some of the tests below.

**How it showed.** Found by a tester of the fix of [C106](C106-rollback-wiped-folder-under-a-deep-mask.md). `backup /etc /home` ran with a writable tmpfs on `/home`, for an account whose home lay in it. `restore --delete` outside that sandbox removed `/home/ana/thesis`, and exited 0.

**Cause.** The client wrote its cache into the mask before the walk. A tmpfs with a regular file is not marked.

**Fix.** `Client.Backup` tells the walk where its cache is, and `isFiller` in `source/hollow.go` passes over that folder.

**Limits.** Any other regular file still makes a mask count as real (C117). That includes a receipt or a recovery's journal that another command wrote in the same sandbox, and the files of a program's own `Cache` that is no `CacheFolder`. Backups made before this fix lack the mark.

**Test.** `TestTheClientsCacheDoesNotMakeAMaskReal` (removed).

**Cost.** A real tmpfs whose only files are the cache counts as a mask, so `--delete` needs `--path` to delete in it.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
