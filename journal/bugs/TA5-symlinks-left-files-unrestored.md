# TA5: A symlink outside the destination, or a replaced one, left files out of a rollback

Fixed in part in 0.9.0.

**Found by** a tester (a model), with `planted-symlink-outside-the-destination` and `changed-symlink-leaves-its-old-target-out`.

**How it showed.** Files stayed encrypted with exit 0, where `/home/*/.cache` met another user's symlink into the destination, and where `./current` had a new target. No release had this.

**Cause.** Every symlink outside the destination was believed, and so was every symlink of the backup.

**Fix.** An outside symlink that a wildcard reaches is doubted, unless it leads to the destination's top or above. A saved symlink is doubted if something else has its place, and is ignored if that place is not restored. The rollback exits 2 if either decides about a path of the backup.

**Cost.** An exclude of a symlink that has changed is refused.

**Still open.** An outside symlink to the top or above is believed, since `/w*/uploads` needs that. `TestKnownBug_TA5_*` shows it. A bind mount made since the backup under an excluded folder takes its source out too.

**Tests.** `TestTA5_*` in `internal/client/restore`.
