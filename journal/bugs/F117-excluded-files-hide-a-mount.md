# F117: A job that excluded each file of a mount forgot it

Fixed. It needs a new client.

**Found by** a developer (a model), by reading. It is what [E15](E15-another-job-accepts-a-missing-mount.md) left.

**How it showed.** A mount held only images, and a quick job for the same paths excluded `*.iso`. The mount was missing at the next full backup, which exited 0.

**Cause.** A mount that was there and gave no file counted as emptied.

**Fix.** It stays expected if a pattern has matched anything on it.

**Cost.** A look-up of its mount for each excluded entry.

**Tests.** `TestR17_AJobThatExcludesEachFileOfAMountDoesNotForgetIt`.
