# N2a: A file on standard input was committed though it was cut short

Fixed. The backup fails if the file's size or modification time has changed by the end of the reading.

**Found by** a model, before 0.6.0 was released. Whether it was testing or developing was not recorded.

**How it showed.** `backup --stdin-name dump < dump` was reading 400 MiB when the file was truncated, as the next run of a dump does. It committed 87 MiB and exited 0. [N2](N2-failed-pipe-is-committed.md) had made this form one of the two that need no flag.

**Cause.** Only files that are named as a PATH were checked for changes.

| Rejected | Why |
| --- | --- |
| Allow a file that has only grown | A dump that is still being written looks the same as a log. |
| Compare the change time too | A rename or a new link moves it, and leaves the content whole. |

**Limits.** A writer that pauses for the whole reading is not seen, and nor are writes to a device. A Go program's `Stream` is checked only by its own `Checked`.

**Cost.** A growing log can no longer be given as standard input.

**Tests.** `TestR17_AFileOnStandardInputThatIsCutShortIsNotCommitted` and `TestOnlyAChangeOfContentFailsAFileOnStandardInput`.
