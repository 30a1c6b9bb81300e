# F182: A backup was erased while only silent nodes had its hold

Fixed. It needs format level 3.

**Found by** a developer (a model) who checked the fix of [H2](H2-old-disks-drop-a-lone-hold.md), and by a tester of old disks (a model) with a script.

**How it showed.** Six nodes of twelve kept copies of a hold that their site took in a cut. The other six then started on old data folders, beside a current twin. An erasure took effect.

**Cause.** A cell that starts took any three nodes' copies for all. The twin's marks cannot vouch for a hold that it never heard of. A node whose file was damaged also answered that it had none.

**Fix.** Each node asks its cellmates until the answers must overlap with any that took a copy, by the rule of `rebuild/witnesses.go`. Until then its readings of the clocks say so, and neither site erases or expires anything in that cell. A damaged file counts as silence, and is made anew from the log afterwards.

**The option that was dropped.** Keeping the cell closed would stop backups and restores too, and a hold forbids only removals.

**Cost.** After a start with half of a cell's nodes silent, erasures exit 5 and expiry waits until one more answers or is removed.

**Tests.** `TestF182_NothingIsRemovedWhileOnlySilentNodesMayHaveALostHold`.
