# L19: `--at DATE` lost the day's last hour where summer time starts at midnight

Fixed. A day runs from its first moment to the next day's first.

**Who found it.** The review of 0.4.0.

In Santiago that midnight does not exist, and Go gives 23:00 of the day before for it. So two days ended an hour early, and `--at` chose an older backup. `startOf` moves such a time on to the start of the new zone.

Test: `TestADayIsWholeWhereSummerTimeStartsAtMidnight`. The fix costs nothing.

**Attacked.** Every day of four years was tried in every zone of the system's database. Each began at its first moment.
