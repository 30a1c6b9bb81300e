# TL8: An exclude over many symlinks took quadratic time

Fixed in 0.9.0. Made by the fix of TR2, and never released.

**Found by** a tester (a model), with `exclude-over-many-symlinks-is-quadratic`.

**How it showed.** `nm/*/.cache` over 10,000 symlinks and 100,000 files took 95 s, against 4 s before.

**Cause.** Each symlink added a pattern, and each path was tried against all of them.

**Fix.** Patterns are filed under the path that they start with (`source/patternindex.go`). A set of literal paths would not have helped `nm/*/*.log`. That alone left 24 s against 7 s without the exclude, on a busy machine, since each link read the entry of its folder again. With those entries remembered it took 5 s against 4 s.

**Cost.** A path costs a look in a map for each folder above it.

**Tests.** `TestTL8_*` in `internal/client/source` counts the patterns that are tried.
