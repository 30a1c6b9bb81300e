# W11: Immutable and append-only flags were lost without a word

Partly fixed. A backup on Linux names each such folder, and each such file that it reads. The flags are still not saved.

**How it showed.** An append-only log came back as a plain file, with exit 0 and no note.

**Fix.** The backup asks `statx` about each file and folder that it opens. `chattr` moves the change time, so the next backup reads the file and names it. So does each first backup after a restart.

| Rejected | Why |
| --- | --- |
| Save and restore the flags | The tree has no field for them. An immutable entry can be neither renamed into place nor taken back at an erasure, so they would have to be set after the last check, and lifted by a rollback. |
| Exit 7 | No content is missing, and one immutable `resolv.conf` would make every backup incomplete. |
| Name unchanged files too | The walk would need `statx` in place of `fstatat`, which old kernels lack, or a second call for each file. |

**Cost.** One more system call each time an open file or folder is looked at. It was not measured.

**Still open.** A restore cannot say what it lacks. Other `chattr` flags, and ACLs on macOS and Windows, are not named.

**Test.** `TestABackupNamesWhatIsImmutableOrAppendOnly`, which needs root.
