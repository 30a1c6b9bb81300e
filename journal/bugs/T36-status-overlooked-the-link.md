# T36: `status` said that every backup could be restored, while restores needed a link that was down

Fixed. It says that backups which need cells at both sites cannot be restored, and to mend the link.

**Who found it.** A tester of the fix of [D59](D59-older-disks-outcount-new-marks.md).

**How it showed.** With two cells, the link is cut, cell 1 is down at east and cell 0 at west. `status` said "Every backup can be restored", and six restores of six exited 5.

**Cause.** It was enough that each cell could be read at some site. A backup with chunks in both then needs the link, and no report showed its state, since each running cell's twin was down.

**Fix.** The client notes whether any one node's reply has seen both sites. If none has, and neither site can read everything, the advice says so.

**Test.** `TestStatusSaysThatDifferentCellsAtEachSiteNeedTheLink` fails without the fix.

**Cost.** None. No message changed.

**Not covered.** A link that is cut for some cells only passes for whole here.
