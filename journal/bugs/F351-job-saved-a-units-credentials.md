# F351: A job saved a unit's credentials through a bind mount

Fixed.

**Found by** a tester of the fixes (a model).

**How it showed.** `/run/credentials/UNIT` was a file system of its own, as systemd makes it, and was bound under a job's path. The job saved its key.

**Cause.** [F346](F346-job-came-upon-the-secrets.md) looked only at the file system that holds the folder.

**Fix.** A whole file system that is mounted under a secret folder is excluded wherever else it shows. A folder that is bound into one is still saved in its own place, since it may be anyone's data.

**Cost.** As for F346.

**Test.** `TestF346_NoJobComesUponTheSecretsUnderAnotherName` has both cases.
