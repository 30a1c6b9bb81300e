# C2: A backup during one long write stayed wrong in every later one

Fixed. A file's stamps are saved only where they prove that it has not changed since it was read.

**Who found it.** The review of 0.4.0.

**How it showed.** A backup read a file during one `write()`, and saved half old and half new bytes. The file's stamps never moved again, so every later backup inherited the mix, with exit 0.
One direct write of 400 MiB to ext4 did it six times of six.

**Cause.** Linux sets the times as a write begins. The client took a change to be over 20 ms later.

**Fix.** `stampsProve` decides as a file is opened. One that changed in the last 24 hours needs proof that nobody has it open for writing: a read lease, taken and given back at once, on a
file system whose writers are all local. Without that the entry is saved with no change time, and the next backup reads the file again. The 24 hours also cover a file server whose clock is behind.
A manifest records the rules under which it was made, so the first backup after the upgrade reads everything, and mends what was stale.

**Weighed.** Never to inherit a recent file needs no lease, but reads every changed file twice. To ask for the lease at any age would read an idle virtual machine's disk every night.

**Not covered.** The backup that ran during the write holds what any reader saw then, and is not marked as torn. Nothing tells that from a program that pauses between two writes. One `write()` that lasts over 24 hours is still missed. [N13](N13-unproved-files-were-not-read.md) has since added a second reading.

**Tests.** `TestR17_AFileThatHadAWriterIsReadAgain` and `TestR17_NothingIsInheritedFromABackupThatAskedForLessProof`. Both fail without the fix.

**Cost.** One full reading after the upgrade. Two system calls for each recent file; another program's non-blocking open for writing can fail between them. A changed file is read a second
time on shares, on macOS, and where the backup runs neither as its owner nor as root.

**Attacked.** By reading: a writer that opens after the lease moves the times, or falls in the tick that is never inherited, and a memory map counts as a writer. It held. Its stand-in for the change time caused [C32](C32-links-with-other-bytes.md) and [C33](C33-rollback-left-an-acl.md).
