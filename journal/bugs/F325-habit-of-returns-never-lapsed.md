# F325: Two alarms for files that came back hid all later ones

Fixed. It needs format level 3.

**Found by** a model, by reading. The test below then showed it, on the comparison alone.

**How it showed.** Files vanished and came back encrypted, twice. The same attack then raised no alarm, even months later.

**Cause.** Two such alarms in a row make a habit, for folders that empty and fill. Backups with no return carried it on unchanged, so any two were in a row.

**Fix.** The habit lapses 60 days after the last return.

**Weighed.** Letting it fade with each backup, as the other habits do, would raise an alarm each time that a weekly folder fills.

**Cost.** One date in such records. A folder that gets new files under its old names less often than every 60 days raises an alarm each time.

**Test.** `TestF325_TheUsualChangeOfFilesThatComeBackLapses`.
