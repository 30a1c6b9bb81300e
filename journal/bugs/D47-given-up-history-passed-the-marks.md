# D47: Disks of a history that had been given up passed the marks, and restored an erased backup

Fixed. A cell that goes on after `accept-old` begins a new era, and no log of an earlier one reaches its marks.

Found by a tester of the core.

**How it showed.** East was opened on old disks with `accept-old`, west was replaced, and a backup was erased. East's mislaid newer disks were then mounted while west was out of reach. It restored that backup.

**Cause.** The kind of [D46](D46-older-disks-counted-more-packs.md). The marks were lowered after the operator's word, and the history that was given up had more commits and erasures than the present one.

**Fix.** The marks and the log have an era. A log that becomes current while it still lacks what was pardoned raises it, and its twin takes that up as it compares itself. The marks take it up with the first commit, removal, lock, hold or case.
Disks of an earlier era serve nothing until they have copied the records of a twin that is current, or an operator says so again.

**Test.** `TestR16_DisksOfAHistoryThatWasGivenUpRestoreNothingErasedSince` fails without the fix, at either site. It also shows that those disks catch up by themselves.

**Cost.** Eight bytes in the mark.

**What was rejected.** A new era at each start, or each catching up. A site would then refuse its own disks after one start on the wrong ones, though they lack nothing.
Marking the era at once did the same to disks that turn up just after `--afresh`, which `TestR16_TheOperatorsWordStartsEmptyCellsAfreshAndSparesTheirKeys` caught.

**Attacked.** Those disks and an old copy of the present history passed together: [D51](D51-two-histories-added-up.md).
