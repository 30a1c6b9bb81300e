# The Windows client

## The problem

A model that tried 0.7.0 as a hospital found the Windows build unusable under Wine. It read every file each night, could not run as a service, and left open files out. It kept no owners, attributes or streams.
No Windows machine was at hand, and Wine 8 has no VSS, change journal, streams or junctions. So what only Windows can run is kept in small functions in `internal/base/winfile`, and the decisions stay in the code that Linux runs too.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where metadata goes | Reserved attributes of the entry, from level 4. Redaction, comparison and the tree's encoding need no change. | New fields of an entry need a new version of the tree. |
| The form of a descriptor | The binary one. | SDDL abbreviates a domain's groups, as `DA`, and those mean others, or nothing, on a rescue machine. |
| Inherited entries | They are restored as they were, with `SetKernelObjectSecurity`. | `SetNamedSecurityInfo` walks a folder's contents for each folder, and gives a patient's file the ACL of wherever it lands. |
| Alternate streams | Ordinary attributes called `user.NAME`, so Linux, mounts and tar get them with no new code. That limits them to 959 KiB a file. | Entries called `file:stream` have no limit, but a case that erases `file` would leave them. |
| Modes | 0600 and 0700. | Go's 0666 and 0777 opened a laptop's files to every user of the Linux machine that restored them. |
| Writers | A second open that shares no writing, closed at once. A file that refuses it is read twice, and again next time. Another program's open for writing can fail in that instant. | Times alone: Microsoft promises them only once the writer has closed the file. |
| Restarts | Each file's last journal number must be below the journal's position at the last backup, under the same journal ID. | Reading the journal fails once it has wrapped, and the records between would have to be held in memory. |
| A shadow copy's times | It is judged as a snapshot of LVM is: what is read is compared with the live file. | A rule of its own could not have been run at all. |
| The service's folder | Under Program Files. | Any user can make a folder under ProgramData first, and then owns it. |
| Replacing a file | It is moved aside first. | Windows renames nothing over a read-only or running file. |
| The restore's calls | By path, as before. A junction that is made between a look and a write is followed, which the manual says. | Calls from open folders would close that. But Windows renames no folder while something under it is open, and Wine does, so a mistake would have passed every test. |

## Several drives

A model that tested the client found that a backup of `C:\Data` and `D:\Docs` restored nothing on Windows, since its top has the folders `C:` and `D:`. They are now restored as `C` and `D`.
Only the destination's top and its staging swap those names, and only for such a backup: a swap everywhere would have had `--delete` remove any folder called `C`.
A `C` that is in the destination already may be anybody's too, so this restore never overwrites or deletes. A rollback in place would need a destination for each drive, and is not built.

## VSS

Two libraries that ask VSS through COM could not be obtained. By their descriptions they act as backup requesters, whose shadow copies Windows removes when the process ends, and for which writers prepare their data. One of them is the better design.
`mxk/go-vss` goes through WMI, whose shadow copies last. So a second process makes the copy, keeps a record of it, and removes it when its input ends, as the script on Linux does.
`vssadmin` in a batch file was rejected: security products take `vssadmin delete shadows` for ransomware.

## Figures

Under Wine, a second backup of 300 files of 10,000 bytes reads under a tenth of them, where 0.7.0 read all. Nothing was timed, since Wine's speed says nothing of NTFS.

## Wrong guesses

- `backup --json` printed nothing when both outputs were pipes. On Windows, `os.SameFile` takes any two pipes for one, so the result went to standard error.
- The service was to refuse an operator's token before spending it. A token does not show its roles.
- `RtlValidRelativeSecurityDescriptor` accepts a truncated descriptor under Wine, so the bounds are checked in Go.
- Wine 8 has no `\\?\GLOBALROOT`, so not even the form of a shadow copy's path could be tried.
- After Wine's server was killed outright, `--trust-restarts` still read everything. Ending it in the ordinary way, which saves its registry, mended the test.
- The backup waited for the end of its keeper's output, and hung once under Wine: the keeper had gone, but programs that COM had started for it were still running, and seem to have held the pipe. The keeper now says when it is done.
