# F59: A release that waited out a cut ended a hold that was placed meanwhile

Fixed. F181's fix caused it, and no release had it.

**Found by** H1's script, when all the scripts were run again. It failed 4 of 4 runs.

**How it showed.** A release had not yet listed its holds when the link failed. A hold of that name then exited 9. The link came back within the release's patience, and it ended both.

**Cause.** Before [F181](F181-standing-hold-was-released-elsewhere.md), one site refused such a hold as standing already. Only a release that had logged its list was safe from it.

**Fix.** A release that finds the twin away notes the holds that stand. If there are more of its name afterwards, it exits 5 and changes nothing.

**Options.** To spare holds by their dates would let a fast clock make one that cannot be released.

**Cost.** Such a release is refused even if the other site's hold was older, since it cannot tell. The note is in one node's memory, which left [F220](F220-moved-release-ended-a-later-hold.md).

**Test.** `TestF59_AReleaseThatWaitsOutACutEndsNoHoldPlacedMeanwhile`.
