# EX1: A weekly or edited job expired the only copies of a lost disk

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** A disk was mounted under a folder during the week, and was missing when the weekly full job ran. That exited 0, and the policy expired every nightly backup that had the disk. An edited job likewise saved an emptied folder.

**Cause.** A backup was told only its own line's mounts, and was checked for emptied folders against one predecessor or donor. The planner let it stand in for every line of the series that excludes more.

**Fix.** Another line's backup is a [witness](../expiry-by-witness.md) only once the two trees have been compared, which holds for stored backups too. A new backup also expects the mounts and the named folders of the lines that it may displace, and a line's first those of all that overlap (`compare/displaced.go`).

**Cost.** Each backup's start reads one more record. A source with several lines opens another manifest if that has mounts. A loss must be accepted in each job that saw the files, or that job's last backup stays.

**Tests.** The `TestEX1_` tests in `node/tests/witness`, at levels 4 and 5.
