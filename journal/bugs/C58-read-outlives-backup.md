# C58: The Go package went on reading a stream after `Backup` had returned

Partly fixed. A stream that is rewound after a failure is saved whole, or the backup fails, unless a `Read` hangs and nothing connects the next try with the first.

**How it showed.** Found by a tester of the clients. A program rewound a throttled reader after a timeout and tried again. The backup lacked its first 100,000 bytes, with no error.

**Cause.** A failed backup left its goroutine in `Read`, which took the first bytes after the rewind.

**Fix.** It waits up to 5 seconds for that `Read`. One that takes longer is remembered. A backup of the same reader fails while it lasts, and one of the same reader, or the same source and name, fails once if it brings bytes. So does the next stream of that source under any name. Pipes and connections cannot be rewound, and are not waited for.

**Open.** Behind a new wrapper, a try can still lack those bytes if it is for another source, if another stream of its source has failed in its place, or if the `Read` takes bytes and has not returned by the try's end.
The package cannot see the rewinding, nor what a wrapper wraps. To fail every later stream would never end. To wait for good would let a silent reader hold up a cancelled backup, and to close it would take it from its owner.

**Tests.** `TestR17_AStreamThatIsRewoundAfterAFailureIsSavedWhole`, which fails without the wait and without the check, `TestR17_AStreamThatIsRewoundIsSavedWholeUnderAnotherName` and `TestKnownBug_C58_ARewoundStreamIsTriedAgainForAnotherSource`.

**Cost.** A failure can take 5 seconds longer to return. After a longer `Read`, one stream of that source may fail though it is of other data.
