# F181: One site refused a hold as standing already, and the other had released it

Fixed. It needs format level 3.

**Found by** a developer (a model), by reading. A test on whole nodes then showed it.

**How it showed.** East logged the release of a hold on a source, which exited 6, and went down. An officer placed that hold again at west, and was told that it stood already. When east returned the hold was gone, and the backup could be erased.

**Cause.** A site alone judged the name by its own copy, and cannot know what the other has released.

**Fix.** A site alone refuses a name only for another lone hold, which no release can have seen. Beside an ordinary one it takes a second placing, and exits 9. A lone hold on sources can have been seen after all: that was [F320](F320-repeated-lone-hold-was-released.md).

**Cost.** The name is then listed twice. One release ends both.

**Tests.** `TestF181_AHoldStandsAlthoughTheOtherSiteHasReleasedOneOfItsName`.
