# W7: One recovery plan chose different backups on different machines

Fixed. A plan's `at` must mean the same in every time zone.

**Found by** a model that [tried the manual's warnings](../warnings.md).

**How it showed.** By [reading the manual's warnings](../warnings.md). A plan named a time in Berlin, with no offset. A machine on UTC took it for an hour later, and restored the backup that was made after the damage, with exit 0.

**Options.** Reading such a time as UTC would be the same everywhere, and wrong for most who write one. So the plan is refused, and the message shows the form. A rehearsal finds that out before the day.
`--at` is still local, since it is typed on the machine that runs it.

**Cost.** A plan whose `at` has no offset must be mended.

**Test.** Two cases of `TestNoSlipPassesInSilence`.
