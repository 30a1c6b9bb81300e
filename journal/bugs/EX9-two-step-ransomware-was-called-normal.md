# EX9: Ransomware that deleted the originals a backup later was called normal

Fixed in 0.9.0, at every format level.

**Found by** a tester who tried the journal's suspected faults (a model).

**How it showed.** One backup found encrypted copies beside 200 of 250 files, and the next found the originals gone. There was no mark, `last-normal` had none of the originals, and a policy expired the last good backup.

**Cause.** Each backup was compared only with the one before it, and neither step replaces anything.

**Fix.** A backup that has lost a tenth of its line's last one is also compared with the backup from before a recent addition of like size. If that shows far more replaced than is usual, it is doubtful, and its cut is that earlier backup. The search reads only records, over three days or 128 backups.
If the earlier backup has gone or cannot be read, the last one's own count of new files stands in, which errs towards a doubt.

[An earlier decision](../ransomware.md#what-is-still-missed) rejected carrying the additions forward as a count, since a folder that comes and goes would raise an alarm. Comparing the trees has no such fault, and needs no new field.

**Still unnoticed.** A deletion in steps of under a tenth, or one that comes over three days and one backup after the addition. Originals that are emptied and not deleted count only by their bytes, and so only from 16 MiB.

**Test.** `TestEX9_ADeletionOfOldFilesAfterAnAdditionIsDoubtful`.

**Cost.** Nothing for a backup that has lost under a tenth. A folder in which a large file is added one night and an old one removed the next is doubtful [once](TP7-rotated-exports-were-locked-weekly.md), so policies keep and may lock more of its backups, and `last-normal` asks.
