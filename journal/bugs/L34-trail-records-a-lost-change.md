# L34: The trail recorded a change to the map that never acted

Fixed. Before disks that return with the entry of a void change serve, the trail gains the same entry again, as refused.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** East logged the release of a hold on a source as the link failed, ran on empty disks, and later got its own again. The hold rightly stood at both sites.
But the trail now ended with its release, which was not marked as refused, and `audit verify` passed.

**Cause.** The change and its entry are one entry of the log. The map gives way, while a trail never drops an entry.

**Fix.** Both sites keep the entries of a change that is [void](L30-lost-map-change-returns.md). If the first site's cell 0 finds one in its trail as it starts, and lacks the change, it records the refusal:
"it was logged on disks that the site then ran without, so its earlier entry never took effect". It also forgets that the request was used, so that a repeat is not told that it has acted.

**Tests.** `TestR18_TheTrailRetractsAReleaseThatNeverActed`, and the seeded test of L30, in `histories`.

**Cost.** The first entry stays as it was, so a reader who counts entries must take off the refusal.

**Rejected.** Dropping or editing the entry, which is what `audit verify` is there to catch. Recording the refusal when the deposit is made void: most such deposits were never logged, and some were repeated with success.
