# P9: Each start of cell 0 logged every backup of every case again, one at a time

Fixed. The cases are copied in commands of up to 4,096 backups.

**Who found it.** The review of 0.4.0.

With 10,220 backups noted in a case, and disks that take 5 ms to sync, a site first answered 51 s after a start. `cases.Copies` made one command for each. It now takes 0.4 s of simulated time.
A start still logs two or three commands for each case, about 10 s for a thousand on such disks.

Test: `TestAStartDoesNotLogEveryCaseAgain`. No format changes.

**Attacked.** By reading: a case's names are copied in commands of bounded size too. Nothing was found.
