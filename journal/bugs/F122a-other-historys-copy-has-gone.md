# F122a: A file returned if one history redacted it and then erased the copy

Fixed. It needs format level 3, and [F221](F221-protected-copy-outlives-the-other.md) level 4.

**Found by** a tester of the fix of F122 (a model).

**How it showed.** Both sites went back to images of whole machines. One history redacted a file, and then erased the copy. The other redacted another file. After they met, its copy restored the first file.

**Cause.** The first copy had gone, so nothing told what it lacked, and the second was left as it was.

**Fix.** A history that has removed its own copy has removed the whole backup, so the other's copy is erased too. A site notes the log index at which it removes a copy, and at which it first hears of a record from its twin.
The copy goes only if the twin removed its own before it heard of this one, and this site took no part in that removal (`cases/forks.go`).

| Option | Why it was dropped |
| --- | --- |
| Erase the other copy whenever the first was erased | An officer who erased one of two equal copies would lose both. |
| Mark the tombstones that a site adopts without having listed the backup | A site on disks from before the meeting adopts that officer's erasure in the same way. |
| Compare dates | Those of two histories prove nothing. |

**Cost.** Up to a dozen bytes in such records, and one field in each intent. The time was not measured. A copy that was removed below level 3 leaves only the warning.

**Tests.** `TestF122a_ACopyGoesIfTheOtherHistoryHadErasedItsOwn` fails without the fix. `TestF122a_ErasingOneOfTwoListedCopiesLeavesTheOther` guards against the first two options.
