# C39: A restore of files with attributes could hang for good

Fixed. No file is cut before its first byte. The bug came with the fix of [C26](C26-attributes-exhaust-memory.md), and was never released.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A new test of folders' attributes hung within six runs, with two workers each waiting for the other. The restore went on renewing its lease.

**Cause.** If a file's attributes filled a batch, that batch ended with an empty part of the file. The next began with a part from byte 0 to the end, which the stager takes for a file that no other worker makes.
One worker then held the folder and waited for the file, and the other held the file and waited for the folder. Many small attributes fill a batch too.

**Fix.** The file's first extent goes into the batch that its attributes have filled.

**Test.** `TestAttributesThatFillABatchCutNoEmptyPart`.

**Cost.** None.
