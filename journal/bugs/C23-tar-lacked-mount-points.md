# C23: --tar lacked mount points, and failed on large attributes

Fixed. An archive has every folder, and attributes that do not fit cost only themselves.

**Who found it.** The review of 0.4.0.

**How it showed.** A system saved with `--one-file-system` came out of tar with no `/proc`. One file with nearly 1 MiB of attributes made the whole archive fail.

**Cause.** All implied folders were passed over, and not only the top. Package `tar` writes at most 1 MiB of records for an entry.

**Fix.** Only the top is passed over. Attributes that do not fit are dropped, but never ACLs. The archive is then finished, and the command names the file and exits 1.

**Tests.** `TestAnArchiveHasTheMountPoints`, `TestAttributesThatNoArchiveCanHoldCostOnlyThemselves`, and both scripts.

**Cost.** Tar gives a mount point the mode 0755 and root as its owner, also if a volume is mounted there.

**Attacked.** By the archives of the seeded runs. It held.
