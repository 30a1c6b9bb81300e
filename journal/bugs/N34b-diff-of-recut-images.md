# N34b: `diff` called two equal images modified

Fixed before any release. `diff` now reads the chunks that differ if either backup was made by a dirty bitmap.

**Found by** a model, before 0.6.0 was released. Whether it was testing or developing was not recorded.

**Cause.** `diff` compared chunk keys, since equal bytes were always cut alike. A [backup by bitmap](../images.md) ends each dirty range at one of its parent's
boundaries, where a full read may cut elsewhere. That showed as 50 MB of new chunks when a 16 GiB disk was read whole right after 2,621 edits had been saved.

`--once` compares streams in the same way. It can only refuse an equal image, and never accepts other bytes, so the manual just says so.

**Cost.** `diff` reads the chunks that differ between such images.

**Test.** `TestDiffFindsABitmapsImageEqualToAFullReadOfIt`.
