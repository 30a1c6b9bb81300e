# L48: Images of a parted history hide a lock that the client can see at the twin

Fixed. A protection is named by its entry, and no site answers in the place of one whose protections it lacks.

**Who found it.** A tester of the fix of [D55](D55-restarted-twin-vouched-for-no-lock.md).

**How it showed.** Both sites go back to images of whole machines, and a backup is then locked. With the link cut, east starts on its later images, which have more backups and locks from the abandoned history.
West runs whole. `list` and `list --site east` show the backup without its lock, with exit 0. `restore latest` gives an abandoned backup, and `list --site west` exits 5. With the link up, east catches up.

**Cause.** Protections were compared by their number in the trail alone, so east's longer trail vouched for west's lock.
And a client that asked west took east's answer in its place, since east counted more backups.

**In part a regression.** At e88158f, `list --site east` exited 5 here. Plain `list` and `restore latest` were wrong at times then too.

**Fix.** A node tells of each trail's last protection with a digest of its entry, which leaves out the entry's place, since a merge moves it. The client puts all that one site's nodes tell to the other's.
Where each site lacks one of the other's, the answer is exit 5. A protection from before an operator's `accept-old` still counts by its number alone, or disks that were given up would stop every listing.

**Tests.** `TestR16_ImagesOfAPartedHistoryHideNoLock` fails without the fix, whether the twin runs on, restarts, or has two nodes left. `TestR16_PartedHistoriesThatHaveMetLackNothingOfEither` shows that moved entries are found.

**Cost.** A new field in the nodes' answer to a client, in place of one that no release had. While parted histories are cut from each other, neither site lists to a client that reaches both. A restore by ID works.

**Rejected.** Exit 5 whenever a twin that has not restarted lacks a protection. That is also the state of a rival life beside the site that is right ([D58](D58-unmarked-node-trusted-a-rival.md)), and it misses a twin that has restarted.

**Not covered.** The marks went by number: [D62](D62-abandoned-data-passes-the-marks.md). Backups were compared by count, so a history that had more of them, and lacked no protection, could answer without the other's: [L61](L61-abandoned-images-outcount-latest.md).
