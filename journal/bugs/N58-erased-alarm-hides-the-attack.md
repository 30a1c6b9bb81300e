# N58: erasing the unusual backup made encrypted ones look normal

Fixed before any release.

**Found by** a model, before 0.6.0 was released. Whether it was testing or developing was not recorded.

## What happened

An officer erased the backup that ransomware had encrypted, which is a natural step. The next night's backup was as bad, but had changed little, so it had no mark.
The alarm ended, policies stopped keeping the good backup, and `restore last-normal` gave encrypted files with exit 0. The same happened when the marked backup reached its own `--keep`.

## The cause

Only the marked backup recorded the alarm. The rule was copied from that for shrunk backups, where every later one is marked too.

## The fix

For 30 days, each later backup of the series carries the date of the last alarm. `last-normal`, the report and the policies go by that date.
A first version passed the mark on only where the marked backup had a short `--keep`, and missed erasure.

`TestR30_RansomwareDayAsTheManualPrintsIt` fails without the fix.

**Cost.** For 30 days, each later record of the series carries one more date.
