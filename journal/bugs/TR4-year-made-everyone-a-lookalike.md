# TR4: A year in patients' numbers made everyone a lookalike

Fixed in 0.9.0. It came with the fixes of CH3 and CH6, and was never released.

**Found by** a tester (a model), with `year-in-patient-numbers-makes-everyone-a-lookalike`.

**How it showed.** With folders such as `2024-0471` and a case on one `scan.pdf`, `restore --without-cases` gave none of the 499 other scans.

**Cause.** Any folder with a year passed for dated, and any longer number in the last name for the person's. Neither had a limit.

**Fix.** A folder is dated only if it has no number beside its date. The last name stands for the person only if neither folder has such a number, and a year is none.
Both readings give way if over 64 other folders have the name, since patient 2024 only looks like a year.

**Cost.** Over 64 snapshots with numbers of three digits, as in `snapshots/123/4471`, pass for neighbours unless they hold a file unchanged. Folders that all read as dates, and a numbered name in folders that all lack numbers, are still lookalikes however many there are.

**Tests.** `TestTR4_*` in `internal/node/tests/findings`.
