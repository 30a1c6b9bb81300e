# C40: A resume kept bytes that were not the backup's

Fixed. A resume builds only on a staged file that writing its missing chunks makes right.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `--overwrite` placed a folder, a program wrote to its files, and Ctrl-C had the merge take it out again. The resume then placed a file with the program's bytes at its end, in a hole, or in place of none, and counted it as restored.
It also wrote through a hard link to a file outside, and changed the mode of what a new symlink led to.

**Cause.** A resume checked only the chunks, since the staging had held nothing but what the restore wrote. The undoing that came with [L7](L7-bytes-after-erasure.md) moves entries back into it that have been in use.

**Fix.** A staged file is cut to its size. It is dropped and fetched again if it has data in a hole, another attribute, or a further name while it needs a write. So is anything of another kind.

**Test.** `TestAResumeTrustsNothingInTheHiddenFolder`.

**Cost.** A resume lists each staged file's attributes. On a system that labels every new file, other than by SELinux, it fetches those files again.

**Attacked.** The undoing itself lost those writes: see [C41](C41-stopped-restore-lost-writes.md). Since such entries now stay in place, the test makes the same edits in the hidden folder. It still fails without the fix.
