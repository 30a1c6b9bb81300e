# L27: A case still closed over its file in four ways

Fixed. A case learns where a symlink leads even if that backup lacks the target, and a backup that may be reinstated keeps it open.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** Each of these closed with the chart still there.

- One backup had the link `/srv/records`, and another of the same source had its target `/data/records`.
- A link's target was `lists/../patients`, where `lists` was a link too. The search looked in the wrong folder, and could have redacted the wrong file.
- A redaction had left only the named file `/opt/app/app`. The copy was taken for a backup of one file, `/opt/app`.
- The last guard had held the chart's backup back, and `reinstate` then listed it again.

A restore also named no case for a backup that `case show` called `unreadable`.

**Cause.** A name was learnt only from a backup that had both the link and the file. `..` was resolved in the text. A search saw only listed backups. A lone file was known by any one named path.

**Fix.** `Layout.Follow` says where a way leaves the backup, and climbs from where a link has led. A lone file must be the only named path. A review counts the held-back backups of the case's sources. Searches and restores share `scope.doubt`.
`case show` and `case redact` ask for a review before they say that no backup holds the paths (`TestErasureRequests`).

**Tests.** `TestACopyIsNotTakenForABackupOfOneFile`, three more ways in `TestACaseClosesOnlyOnceItsFileIsGoneByEveryWay`, and more checks in `TestR13_ALockedBackupSurvivesAnErasureInAnotherHistory` and `TestABackupThatMayHoldARelativePathUnderAnotherTopKeepsTheCaseOpen`.
`TestACaseTakesWhatTheKernelFindsThroughSymlinks` checks random links against the kernel, and passed for 240 seeds.
Links in two backups can point into each other, which would make ever longer names: `TestACaseClosesThoughTwoBackupsSymlinksPointIntoEachOther`.

**Cost.** Each source with a symlink on a path's way adds a name to the case, of the 25,000 that it takes. One field in `api.Finding`.

**Rejected.** Learning a target only if some backup holds it would search all of a source's backups again for each page.
