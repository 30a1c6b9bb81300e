# F122a: A file returns if one history redacted it and then erased the copy

Open.

**Found by** a tester of the fix of F122 (a model).

**How it shows.** Both sites go back to images of whole machines. One history redacts a file, and then erases the copy. The other redacts another file. After they meet, its copy restores the first file. The nodes log a warning.

**Cause.** The first copy has gone, so nothing tells what it lacked.

**What was weighed.** Erasing the other copy whenever the first was erased would be right here. But after two redactions there are two equal copies, and an officer who erased one of them would lose both. A fix must know that the erasure came before the meeting. No record keeps that, and the two histories' dates prove nothing. It needs a mark in the tombstone that a site adopts without ever having listed the backup. None was built.

**Test.** `TestKnownBug_F122a_AnErasedCopyComesBackAsTheOtherHistorys`.
