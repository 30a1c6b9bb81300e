# TL2: A new symlink took other folders out of a rollback

Fixed in 0.9.0. Made by the fix of TR2, and never released.

**Found by** a tester (a model), with `new-symlink-in-an-exclude-stops-a-rollback-in-silence`.

**How it showed.** With `--exclude '/home/*/.cache'`, one user's `.cache` had become a link to another's home. That home stayed encrypted, and the rollback exited 0.

**Cause.** An exclude followed any live symlink, and any user or ransomware can make one.

**Fix.** One rule (`source/disputes.go`): a symlink in the destination is believed only if the backup has the same one. Any other must make no difference. So the excludes are read with and without such links, and the rollback is refused before any change if the two differ on a selected path of the backup. The message names the link and the real path.

| Other option | Why not |
| --- | --- |
| Do not follow a new symlink | It may be the only route to live uploads, which would be destroyed. |
| Refuse every new symlink that an exclude meets | `*/*.log` meets each one at the top, and most decide nothing. |
| Refuse only if live files are reached | Ransomware renames them, and the backup's would still be left out. |

**Cost.** An honest new symlink to a folder that the backup has needs the real path. The backup's entries under such a link's target are read once more. A new symlink that reaches only new files is spared with them.

**Tests.** `TestTL2_*` in `internal/client/restore`. The tests of TR2 expected two symlinks that the backup lacked to be followed. Their backup now has both, and `TestTL2_*` demands a refusal, with nothing changed, where it lacks them.
