# C8: A rollback turned a link such as /lib into a folder

Fixed. A link that the backup may have followed, or that leads to a chosen path, stays and is named, with exit 1.

**Who found it.** The review of 0.4.0.

**How it showed.** After `backup /etc /lib/systemd`, a rollback of the unchanged tree made `/lib` a folder that held only `systemd`.

**Cause.** A backup follows links at and on the way to its named paths, and saves them as plain folders or files. The restore replaced whatever stood there.

**Fix.** `obstacle` in `restore/reach.go` refuses to replace a link at such a path, and anything for a folder that only leads to a `--path`. It goes by the manifest's paths, so it holds for older backups.

**Test.** `TestALinkThatTheBackupMayHaveFollowedIsNeverReplaced`, and the script `overwrite-replaces-linked-parent`.

**Cost.** What lies behind such a link is not rolled back in place. Following the link was not taken: nothing outside the destination may change.

**Attacked.** The seeded `scopes.py links` wants exit 0 from every rollback, which this fix rightly refuses. Its replacement demands exit 1 just where such a link is in the way, with just those links named, and still that nothing changes. A link inside another named path was lost in silence: see [C31](C31-link-saved-as-folder.md).
