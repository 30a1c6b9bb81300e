# I6a: A file on a command's standard input is saved cut short

Fixed.

**Found by** a tester of the fix of [I6](I6-image-or-stream-saved-torn.md) (a model). Release 0.6.0 has it too.

**How it showed.** A dump was saved through a filter, as in `lockvault backup --stdin-name dump -- gzip <dump.sql`, and was truncated while the filter read it. The backup exited 0 with 1 of 8 MiB.

**Cause.** Only the command line watched a file, and only if the backup read it itself. A command took the cut for the end. Go's `client.Stream` watched nothing either.

**Fix.** The client package now watches any regular file or block device that is a `Stream`, or a `Command`'s standard input. For a command it reads the file before the start, and again at the end unless its stamps prove it unchanged.
It does not ask whether the command has read the file: the shared offset shows neither a read through `/dev/stdin` nor a cut before the first read.

**A bug of that fix.** A tester (a model) found that `dd iflag=direct` sets its flag on the shared open file, so that the second reading failed. An input that is open only for writing failed too. On Linux the backup now opens the file anew, and does not watch the latter (`TestI6a_AnInputThatNobodyWritesFailsNoCommand`).

**Cost.** A file on a command's standard input is read once more, or twice. A command that ignores such a file fails all the same if that is written meanwhile, and the message says to add `</dev/null`.
A Go program that streams a growing log from an `*os.File` must wrap it, as in `io.LimitReader`.

**Tests.** `TestI6a_AFileOnACommandsInputIsNotSavedCutShort` and `TestI6a_AFileThatIsCutShortUnderAStreamCommitsNothing`.
