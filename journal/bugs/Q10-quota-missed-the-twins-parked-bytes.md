# Q10: A quota did not count what the other site had parked

Fixed, from level 3 on.

**Found by** a tester of parking (a model).

**How it showed.** East had parked 245 MiB of a quota of 250. Just after the link was back, west saved 20 MiB more.

**Cause.** A site counted only its own parked bytes.

**Fix.** The twin says with its date whether it has parked anything. If so, a commit under a quota asks it for the source's share.

**Cost.** One more trip across the link for such a commit, while the twin has parked backups.

**Test.** `TestQ10_TheQuotaCountsWhatTheOtherSiteHasParked`.
