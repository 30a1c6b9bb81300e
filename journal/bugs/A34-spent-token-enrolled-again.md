# A34: A spent token enrolled a second machine after both sites' data folders went back

Fixed. Each node of cell 0 keeps the spent tokens in its state folder until they expire, and gives them back to a log that has forgotten.

**Who found it.** A developer who tried the limit that [D44](D44-marks-miss-locks.md) states.

**How it showed.** The data folders were copied, a token was spent, and both sites started on the copies. The same token then enrolled another key. So it did after `accept-old`.

**Cause.** Only the two logs knew that it was spent.

**Fix.** `enrol/spent.go`. A node also refuses a second key by its own copy, before the log has it back. One site's copies are enough.

**What was rejected.** A high-water mark for each enrolment. Old disks nearly always lack a backup too, so the operator would give `accept-old`, and the token would be good again.

**Limits.** The copies are written just after the enrolment is acknowledged. They do not help if both sites lose power in that moment and then go back, or go back with their state folders, which is [A38](A38-token-enrols-on-old-machines.md).

**Test.** `TestR16_ATokenStaysSpentOnOldDataFolders` (removed) fails both ways without the fix.

**Cost.** One more file in the state folders of cell 0, which is written again after each batch of enrolments.

**Since 0.6.0** the copies are gone, and [N14](N14-credentials-end-with-a-life.md) covers this case.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N14](N14-credentials-end-with-a-life.md) cover this now.
