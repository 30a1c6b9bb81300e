# TL3: A rollback destroyed excluded files behind a lost symlink, a bind mount or braces

Fixed in 0.9.0. Released in 0.8.0, and left by the fix of TR2.

**Found by** a tester (a model), with `rollback-destroys-an-exclude-whose-symlink-is-gone` and `rollback-destroys-a-bind-mount-under-an-exclude`.

**How it showed.** Live uploads were destroyed with exit 0 in three ways: by `current/uploads` after a failed deploy had removed `current`, by `www` where `www/uploads` was a bind mount, and by `www/{uploads,logs}` over a symlink.

**Cause.** Only the disk's symlinks were followed. A mount counted only if the pattern spelled out its own name. Braces passed for a wildcard.

**Fix.** The pattern is followed in the backup too (`source/savedtree.go`), so it means the same before and after the rollback. A mount counts if the pattern matches it or a folder above it, unless that folder holds the whole destination. Braces are expanded first.

**Cost.** A rollback refuses braces that stand for over 4,096 paths. A symlink that only lies inside an excluded folder is kept, but what it leads to is rolled back.

**Still open.** A relative pattern such as `pub/up` follows a symlink only from the top, since to find a deeper one would read the whole destination. `TestKnownBug_TL3_*` shows it.

**Tests.** `TestTL3_*` in `internal/client/restore`. The one for bind mounts needs the right to mount.
