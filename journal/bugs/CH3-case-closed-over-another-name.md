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

**Later.** `ward101/smith` passed for a stranger to `ward102/smith`. Now only a folder whose name has no letter is taken for a person's by its number alone. Beside `MRN4471/scan`, every other `scan` is a lookalike unless there are over 64. A date with a fraction of a second or a zone also passed for a person's number, and no longer does.

**What is left.** `101/smith` beside `102/smith`, and a name in over 64 folders such as `snap001`, unless the file is unchanged. Such a tree has just the names and shape of two patients' `scan`, or of seventy, so no rule on names tells them apart. To drop the exception for bare numbers would close the first, at up to 64 rulings for each path of every case in a small practice. The manual states the exception, and `TestKnownBug_CH3_*` shows both.

**Tests.** `TestCH3_*` in `internal/node/tests/findings`. The recorded check demanded the old rule: that `shared/1` is no lookalike of `patients/1`, nor `q/secret` of `p/secret`.
Its shared files now have other names, its neighbours have numbers, and a new way demands that `q/secret` is shown.
`TestAnotherFileWithTheSameNameAndInodeNumberIsNoLookalike` likewise takes two patients' `scan` in place of `patients/1` and `shared/1`.
