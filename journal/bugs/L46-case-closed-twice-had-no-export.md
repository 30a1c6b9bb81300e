# L46: A case that two histories had closed could never be exported

Fixed. Both sites keep the record with the later closing.

Found by a tester of the fix of [D42](D42-parted-maps-and-cases.md).

**How it showed.** A case was closed, both sites went back, and it was closed again. When west's own disks returned, each site kept its own date, and `case export` exited 5 for good.

**Cause.** A site kept the first closing that it had, and an export needs equal records at both.

**Fix.** Any two records that differ in their openings, sources or closings are joined, by a rule that gives the same at either site.

**Test.** `TestR16_ACaseThatBothHistoriesClosedCanBeExported` in `histories`, which fails without the fix.

**Cost.** An export that was made in the other history has the earlier date.
