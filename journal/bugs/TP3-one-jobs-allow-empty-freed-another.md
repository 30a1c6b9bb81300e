# TP3: One job's `--allow-empty` accepted the loss for another

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** Two named jobs had the same paths and excludes. After `--job quick --allow-empty`, the job `legal` exited 0 over the emptied folder, and its last backup of that folder expired.

**Cause.** The two are one line. The refusal went by the line's last backup, and the line's chain of comparisons proved a witness across names.

**Fix.** A chain proves nothing for a backup after which another job has run in the line, so the trees are compared (`policy/witness.go`). It is not enough to look between the two backups: the one that accepted the loss may have expired, whereas that job's newest stays. An empty folder is also held against the job's own last backup, if that is among the line's last eight.

**Cost.** Each expiry of jobs that take turns in one line compares two trees. Their last backups with a folder or mount that was given up stay until they are erased, as does one before an `--allow-empty` by hand without the job's name. A mount that one job has retired is still not missed by the other, though its last backup of it stays.

**Tests.** The `TestTP3_` tests in `node/tests/witness` and `formats/policy`.
