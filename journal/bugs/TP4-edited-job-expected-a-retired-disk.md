# TP4: Each edit of a job brought back a disk that was retired

Fixed in 0.9.0. Never released: the fix of EX1 caused it.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** A job was edited, a mount was retired with `--allow-empty`, and the job was edited again. Every backup then exited 7.

**Cause.** A line's first backup expected the mounts of all its relatives, also of those from before the acceptance.

**Fix.** A relative is passed over if a newer one was told of its mounts and names the same paths (`hasMountsOf` in `compare/displaced.go`). That one still has each mount that it has not given up, even one that it excludes.

**Cost.** A newer relative that 0.8.0 made may not have been told. The missing mount then goes unreported, but the older backup stays for want of a witness.

**Tests.** The `TestTP4_` tests in `node/tests/witness`.
