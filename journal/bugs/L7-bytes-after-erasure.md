# L7: Erased bytes came out after the acknowledgement

Fixed. No write waits past its check of the lease, and `--overwrite` puts back what it replaced; one call of a frozen process, and a waiting write on Windows, cannot be stopped.

**Who found it.** The review of 0.4.0.

**How it showed.** `cat` to a full pipe wrote 32 KiB fifteen seconds after `erase` had exited 0. A restore with `--overwrite` that was frozen at a rename left the erased file in place.

**Cause.** The lease was checked before a write that could wait for ever. A merge destroyed each old file with the rename that replaced it.

**Fix.** `snapshot/output.go` waits for room, checks the lease, and writes only what fits. A tar archive that is cut anywhere but in a file's bytes gets a bad header, so it never reads as whole.
`restore/merge.go` keeps what it replaces in the staging, by a further link where it can. If no lease runs after the last rename, or the merge stops for any other reason, all renames are undone. Folders get their metadata only afterwards.

**Tests.** `TestR15_ABlockedOutputGetsNoByteAfterAnErasure`, `TestR15_AnOverwriteThatMeetsAnErasurePutsAllBack`, and the script `blocked-cat-writes-after-erasure`.

**Cost.** One `poll` for each write to a pipe. On Linux a pipe or a terminal is opened again for each buffer. If it is another user's, a named pipe takes 4 KiB a write, as does any pipe before Linux 6.4; on macOS all take 512 bytes. Each replaced file takes one more link and unlink, and each placed entry about 50 bytes of memory.

**Not taken.** Exiting when the lease is lost, with the write still waiting: a stopped process resumes that write before any of its own code runs.
Exchanging old and new with one rename: after a kill, a resume would take the user's old file for a staged one, and write into it.

**What cannot be fixed.** A process can be frozen between a check and the call that follows, and an erasure cannot wait for ever. Windows does not tell whether an inherited pipe has room.

**Attacked.** A terminal that was not read still held one write: it reports room, and then takes less than 4 KiB. It is now written through a descriptor of its own that never waits: `TestR15_ATerminalThatIsNotReadGetsNoByteAfterAnErasure`.
Disks and tapes had been taken for pipes, and got 4 KiB a write. The stager checked the lease once for each 2 MiB, and now does before each write.
