# MA3: Ordinary spellings of a Windows path meant something else, or nothing

Fixed in 0.9.0. All but the quotes has run only under Wine.

**Found by** a tester of public bug reports (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A job's `"C:\Program Files"` was stored with a line break for `\P`, and `"C:\Users"` was refused for a "hexdecimal number". | YAML reads escapes in double quotes. | Every job and plan refuses an escape that no program writes, and advises single quotes. A check of the value would have missed `"bin\x64"`, which is `bind`, so it reads the text as typed. |
| After a backup of `\\?\C:\People`, nothing was found under `C:\People`. | The prefix was recorded. | It is dropped from a backup's paths, from patterns, and from what `cat`, `find` and `--path` take. |
| The excludes `\People\Ann`, `[cC]:\People\Ann` and `\\?\C:\People\Ann` left nothing out. | None was read as absolute on a drive. | Each is rewritten as it enters, and recorded so, so stored patterns keep their meaning. `/People/Ann` and other classes of drives draw a warning: a list that is shared with Linux should not begin to drop `C:\tmp`. |
| A rollback left `aux.c`, `note.` and `drop ` with exit 0. | No call takes such a name, so it seemed to be gone. | It names each, in a dry run too, and exits 1. |

**Tests.** `TestMA3_*` in `internal/protocol/jobfile`, `internal/client/source` and `e2e/windows`.

**Cost, and what is left.** A job that names a long path starts a new series. Its backups of 0.8.0 keep the prefix, as does a path that needs it for a name such as `note.`. A rollback does not delete the odd names. `"\\server"` in double quotes is still read as `\server`, as YAML says.
