# F245: A folder that a redaction had emptied kept its changed mode at a rollback

Fixed.

**Found by** a tester of the clients (a model), as a lead.

**How it showed.** A backup named `ward/ana` and `www`, and `ward/ana` was redacted. `ward` was then opened to all, and a rollback left it so, with exit 0.

**Cause.** An empty folder outside the named paths was taken for one that the backup could not read, whose entry is not trusted.

**Fix.** In a redacted copy, such a folder led to a named path. It gets its metadata, as it does from the original.

**Cost.** None.

**Test.** `TestF245_AFolderThatARedactionEmptiedGetsItsModeBack`.
