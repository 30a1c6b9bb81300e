# C81: A restore parted hard links inside a quota project

Fixed in 0.6.0: a link that cannot be made is named, with exit 1. See [A stopped restore only rolls forward](../restore-rolls-forward.md). The rest of this page describes 0.5.0.

**How it showed.** Found by a tester of the client. `restore --overwrite` over an XFS project made two files of two names in different subfolders, with exit 0.

**Cause.** Each folder that refuses a rename gets a staging of its own, and links were made only within one staging.

**Fix.** `homeOf` in `restore/links.go` makes a further name from the first one's staging, if a trial link between the two succeeds. That asks nothing of the reason for the refusal, so it holds for encrypted folders too.

**Open.** A name outside the project is made first, of a file that belongs to no project, and XFS refuses to link that into one. Both names have the right bytes.

**Tests.** `TestHardLinksInAQuotaProjectStayJoined` and `TestKnownBug_C81_AHardLinkLeadsOutOfAQuotaProject` (removed). Both need root.

**Cost.** One trial link for each such pair of folders.

**Since 0.6.0.** What is marked as removed went with the code that it tested. Since [a stopped restore only rolls forward](../restore-rolls-forward.md), the tests of that rule stand in.
