# F119: Among very many unreadable files, a missing share made no gap

Fixed. It needs level 3 and a new client. [F205](F205-unlisted-gap-is-hidden.md) is what it left.

**Found by** a tester of the fixes (a model).

**How it showed.** 1,500 files beside a share were unreadable every night. The share went missing, which exit 7 named, and a policy expired its last backup.

**Cause.** Past 16 KiB of paths, a manifest lists their folder in their place. That one gap then stood for the share too.

**Fix.** The manifest also has a digest of each path that it does not list, the missing mounts first and then the folders. The gateway looks for those where the earlier tree differs from the new one.

**Weighed.** Taking all that has gone from such a folder for a gap needs no client, but each deletion would keep a backup for ever.

**Cost.** Up to 32 KiB in the manifest of such a backup, and one more reading of the changed part of the earlier tree.

**Tests.** `TestR17_AMissingMountIsListedAlthoughItsFolderStandsForAllThatIsLeftOut` for the client, and `TestR17_AGapCountsHoweverManyThereAreAlready` for the nodes. The client's test fails if the manifest gets no digests.
