# F186: Two histories' erasures both dropped out of the day's count

Fixed.

**Found by** a developer (a model), by reading. A unit test then showed it.

**How it showed.** Two parted histories each erased four backups. After they had met, ten more could be erased under a limit of ten.

**Cause.** Both had written their passes into one slot, and a slot with two values was read as empty. That is the strict reading for an approval, and the lax one for a count.

**Fix.** Every live pass in a slot counts.

**Cost.** None.

**Tests.** `TestF186_TheErasuresOfTwoHistoriesAllCount`.
