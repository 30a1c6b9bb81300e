# Z10: A case on a Windows path closed while the file still restored

Fixed in 0.8.0. Released in every version that had cases.

**Found by** a tester (a model) who tried the product as a hospital would.

**How it showed.** From Linux, `case open --path 'C:\Data\Docs\f.txt'` said that no backup held the path, and offered `--allow-absent`. The case then closed, and both sites signed it.

**Cause.** A backup of Windows has the top `/C:/Data`. Only the Windows client knew a drive letter when it saw one, so the path counted as one relative name. Paths were also compared byte by byte, so `c:\data` missed `C:\Data` on any client.

| Option | Verdict |
| --- | --- |
| Refuse such paths on every client | The officer must then guess each letter's case, and a backup that was started as `c:\data` differs from the next one. |
| Fold the path in the client | The client does not know which backups are of Windows, and on Linux `a` and `A` are two people's files. |
| Read a folder's names and compare each | A folder of patients has a million names, and each backup is searched for each path. |
| **The nodes compare as Windows does, in backups of Windows** | Chosen. The tree is sorted by bytes, so they seek each case of each letter in turn, and drop the starts that no name has. |

**Fix.** A backup is of Windows if its manifest names a drive or a share. In one, either slash parts names and case is ignored: in the top, in junctions, in relative paths and in lookalikes.
Cases that are open already gain that too. The client also rewrites `C:\…` as `/C:/…`, which nodes of 0.7.0 understand. It leaves `C:/…` alone, since S3 tools make keys like that.

**Accents.** A second tester (a model) closed a case on `Müller` while a Mac's `Müller`, whose accent is a character of its own, still restored. `find` showed both alike.
The same search now tries each letter composed and decomposed, in every backup. To make the other spelling a lookalike would have asked for a ruling in each backup, on two names that look the same.

**Not done.** Short names such as `PATIEN~1` are not in a backup, and cannot be matched. A backup of a share records no absolute place, so a path that starts with a backslash is refused.

**Tests.** `TestZ10_*` and `accents_test.go` in `internal/node/tests/findings`, and `TestAPathIsFoundInEveryCaseOfItsLetters`.
