# C58: The Go package went on reading a stream after `Backup` had returned

Fixed. `Backup` never returns while its `Read` runs.

**How it showed.** Found by a tester of the clients. A program rewound a throttled reader after a timeout and tried again. The backup lacked its first 100,000 bytes, with no error.

**Cause.** A failed backup left its goroutine in `Read`, which took the first bytes after the rewind.

**Fix.** A failed backup ends its upload, and then waits for the `Read`. It interrupts one where the reader has a way: it stops its own command, closes an `io.PipeReader`, and sets a read deadline on a connection or a file.
Pipes and connections are no longer left with a `Read` running either, since a caller may ask the far end to send again.

**Failed attempt.** 0.5.0 waited 5 seconds, and then kept a list of abandoned reads, to fail the later backups that they might have robbed. It had to guess which those were, by reader, source and name, and missed a new wrapper under another source. That list is gone (96 lines).

**Tests.** `TestR17_AStreamThatIsRewoundAfterAFailureIsSavedWhole` covers the former known bug, and now allows no failed second try. `TestR17_ACancelledBackupTakesNoMoreFromASilentConnection` is new. Both fail without the wait.

**Cost.** A cancelled backup waits for a reader that it cannot interrupt, as `io.Copy` does. The command line relays a piped standard input through an `io.Pipe` for that reason, at one more copy of each byte.
