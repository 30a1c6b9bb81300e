# Z16: A failed dump in a pipeline was saved

Fixed in the manual.

**Found by** a tester who read public reports of other backup tools (a model).

**How it showed.** A job's script ran `mariadb-dump | gzip`. The dump failed, and 20 bytes were saved with exit 0.

**Cause.** The shell gives a pipeline the status of its last command, and the manual had no script to copy. The agent sees only that status, since the script may be in any language.

**Fix.** [The MariaDB page](../../docs/mariadb.md) has a script with `pipefail`, its job and the restore.

**Test.** `TestZ16_TheMariaDBRecipeSavesOnlyWholeDumps` follows the page against Debian's server. The dump fails for want of its database, is dropped at its last table, and fails in front of `gzip`, and none of those is saved. The good one restores into a new server.
