# C9: recover rolled back a source that was in use

Fixed. A source that an unfinished recovery has brought back is restored again only if its place is empty, or with `--restart`.

**Who found it.** The review of 0.4.0.

**How it showed.** One source was back and in use while another kept failing. A run every second day, or a later `at` that chose the same backup, deleted the first one's new files.

**Cause.** The journal's age was that of its last news. A source was known only by a hash of its whole step, and only to the run with the same plan and `--only`.

**Fix.** Each run touches its journal. "Done" is also noted by source and destination, is read from the machine's other unfinished journals, and is written to those that have the source.
If the plan now asks for another backup or other paths, the source fails and nothing changes: the operator may have found a bad backup, or may have moved `at` for another source.

**Test.** `TestARecoveryTouchesOnlyWhatIsNotBack`, and the script `recover-forgets-while-in-use`.

**Cost.** Two more lines in the journal for each source, in the same format. Choosing another backup for a source that is back takes `--restart --only NAME`.

**Attacked.** By reading, with `--restart`, `--only` and a second plan. It held.
