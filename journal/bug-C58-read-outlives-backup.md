# C58: The Go package went on reading a stream after `Backup` had returned

Fixed. A stream that is rewound after a failure is saved whole, or the backup fails.

**How it showed.** Found by a tester of the clients. A program rewound a throttled reader after a timeout and tried again. The backup lacked its first 100,000 bytes, with no error.

**Cause.** A failed backup left its goroutine in `Read`, which took the first bytes after the rewind.

**Fix.** It waits up to 5 seconds for that `Read`. One that takes longer is remembered. A backup of the same reader fails while it lasts, and one of the same reader, or the same source and name, fails once if it brings bytes. Pipes and connections cannot be rewound, and are not waited for.

**Weighed.** To wait for good would let a silent reader hold up a cancelled backup, and to close it would take it from its owner.

**Test.** `TestR17_AStreamThatIsRewoundAfterAFailureIsSavedWhole`.

**Cost.** A failure can take 5 seconds longer to return.
