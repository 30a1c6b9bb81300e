# TL7: A wildcard exclude took every symlink for a route to its files

Fixed in 0.9.0. Made by the fix of TR2, and never released.

**Found by** a tester (a model), with `wildcard-exclude-takes-every-symlink-for-a-passage`.

**How it showed.** With `--exclude '*/*.log'`, a changed link to a file refused the rollback, and a planted one outlasted `--delete`. A changed link outside `--path` refused it too.

**Cause.** A last wildcard counted as reached without a look, and the selection was ignored.

**Fix.** A symlink counts only if it is selected and the pattern matches something behind it. A changed one refuses nothing if that is excluded by its real path anyway.

**Cost.** The folder of a last wildcard is read once more.

**Tests.** `TestTL7_*` in `internal/client/restore`.
