# I6a: A file on a command's standard input is saved cut short

Open.

**Found by** a tester of the fix of [I6](I6-image-or-stream-saved-torn.md) (a model). Release 0.6.0 has it too.

**How it showed.** A dump was saved through a filter, as in `lockvault backup --stdin-name dump -- gzip <dump.sql`, and was truncated while the filter read it. The backup exited 0 with 1 of 8 MiB.

**Cause.** The backup watches a file on standard input only if it reads the file itself (`watchedInput`). `commandInput` hands the file to the command with no watch, and the command takes the cut for the end.

**Fixes left to try.** None has been tried yet. Comparing the file's size and times before and after the command would catch this case.

**What to do.** Let nothing write the file until the backup ends, or leave out the filter, so that the backup reads the file itself.

**Test.** `TestKnownBug_I6a_AFileOnACommandsInputIsSavedCutShort`.
