# CH3: A case closed over a short name, and over the same number in a folder beside

Fixed in 0.9.0. Both were released.

**Found by** two testers (models), with `case-closes-over-a-windows-short-name` and by hand.

**How it showed.** A case on `C:\Data\PATI~FSZ` was offered `--allow-absent`, and closed with a signed export while the file restored. A case on `patients/4471` closed over `discharged/4471`, which the manual calls a lookalike.

**Causes.** Backups have no short names, and nothing refused one. And every namesake in a folder beside the case's was taken for a neighbour's, so that a case on `4471/scan` needs no ruling on `4472/scan`.

**Fix.** A path that no backup holds is refused, whatever the flags, if a shell or Windows would put in another for it: a short name, a dot or space at a name's end, a `*`, a variable, quotes, or a share (`client/case_paths.go`).

The two kinds of namesake have the same shape, so only the names can tell them apart (`cases/neighbours.go`):

| Option | Verdict |
| --- | --- |
| No exception | A case on one of 50,000 patients' `scan` could not be opened. |
| Exempt files, and not folders | It misses `letters/4471.pdf` beside `scans/4471.pdf`. |
| Exempt a name that many folders have | It misses a patient in 365 dated exports. |
| **Go by which name has the longer number** | Chosen. In dated folders, or if the last name has it, the path is a lookalike. If both folders have it, the path is a stranger's. Otherwise it is a lookalike unless over 64 folders have that name. |

**Cost.** More rulings, as for `/home/bob/notes.txt` on a machine with few users. A case on a name that is common but not in numbered folders reads more of each tree.

**What is left.** `ward101/smith` still passes for a stranger to `ward102/smith`, unless it holds a file unchanged. The manual now states the exception.

**Tests.** `TestCH3_*` in `internal/node/tests/findings`. The recorded check demanded the old rule: that `shared/1` is no lookalike of `patients/1`, nor `q/secret` of `p/secret`.
Its shared files now have other names, its neighbours have numbers, and a new way demands that `q/secret` is shown.
`TestAnotherFileWithTheSameNameAndInodeNumberIsNoLookalike` likewise takes two patients' `scan` in place of `patients/1` and `shared/1`.
