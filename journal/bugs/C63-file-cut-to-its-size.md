# C63: A file that was longer than its stated size was cut, with no error

Fixed. Such a file is torn, and the backup is incomplete.

**Who found it.** A tester of the clients, by reading; a developer then showed it.

**How it showed.** Suspected by a tester of the clients, then shown in a test. A Go program's `FS` gave a size that was too small, and the backup saved that many bytes with a nil error. A FUSE file system can do the same.

**Cause.** A backup looked past the stated end only if the size was 0.

**Fix.** It looks past the end of every file that it reads.

**Test.** `TestR17_AFileThatIsLongerThanItsSizeIsNamed`.

**Cost.** One more system call for each file that is read.
