# F335: Pages that are rewritten whole cost more than their fragments

Open. It costs only space: every restore that was compared was right.

**Found by** a tester of the promises (a model).

**How it shows.** The same 40 pages of 8 KiB (320 KiB) in a file of 32 MiB got random bytes before each backup. The backups stored 32786, 4209, 1576, 1429, 947, 843, 757 and 468 KiB. From the third on, the manual promised only the touched fragments. With 8 bytes changed in each page, they stored 32786, 3498, 357 and 357 KiB.

**Cause,** from reading `split.go`, and not traced. A new chunk is split only if it has the bounds of one of the parent's, or if some of its fragments are stored. New bytes can make or remove a cut. Such a chunk is then stored whole, or takes in bytes that were never stored as fragments.

**Attempts.** None. A fix changes where files are cut, or which chunks are split, which is too wide a change for a cost in space alone.

**Test.** `TestKnownBug_F335_APageThatIsRewrittenWholeCostsMoreThanItsFragment`.
