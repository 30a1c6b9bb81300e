# NC9: A backup's second attempt expected a mount whose loss had been accepted

Fixed in 0.9.0.

**Found by** a new test of EX1, which failed in one run of the whole suite, and then in 1 of about 45 runs on busy cores.

**How it showed.** A backup just after one with `--allow-empty` exited 7, and named the mount that had been given up.

**Cause.** Its Hello went to a replica that had yet to apply that backup, so its first attempt expected the mount. The log refused the stale parent, and the second attempt got the right one. But the disk kept the first attempt's mounts whenever the next record had none, since "no mounts" and "no record" were both nil.

The first guesses were that the nodes had sent stale mounts, or that the test's other half had changed the table of mounts. Printing what each attempt was told ruled both out. A first fix then reset only one of the two lists that the disk keeps: its test passed without it, and the race still showed in 2 of 56 runs.

**Fix.** An attempt goes by the one before it only if it has no record at all.

**Test.** `TestNC9_ASecondAttemptForgetsAMountThatItsParentHasGivenUp`.
