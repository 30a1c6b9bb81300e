# I9a: The flag on wrong images is lost if the next night is parked at the other site

Fixed.

**Found by** a tester of the fix of [I9](I9-flags-on-images-dropped.md) (a model).

**How it showed.** The link was cut. A night whose sample differed was parked at east, and the next night at west. After both were committed, the image with wrong bytes was listed without `suspect`, and restored with no warning.

**Cause.** A parked backup carried the flag that it could not set, and handed it on to the next. West's backup never saw it. The flag was lost too if the carrier was erased, or if a client of 0.6.0 made the next backup.
A site that had started without the other also refused to tell of any flags, and the client took that for none.

**Fix.** No backup carries a flag. One site adds it to the keyed records alone, as it does a revocation, and the records merge when the sites meet. Clients ask each site in reach, and a site that is alone answers.
If none does, a listing and a restore say so, and a backup reads everything.

| Option | Verdict |
| --- | --- |
| Gather the flags from all of the source's backups | A read of each manifest at every listing, and an erasure still loses the flag. |
| Have the node set the flag as it commits the carrier | A call between cells in that commit, and a carrier that is erased while parked still loses it. |
| Add to the source's one record of flags | One site can add only 16 versions, so a broken bitmap would stop backups in a long cut. |
| **A record for each flag** | Chosen. |

**Cost.** A new kind of record and a new field, at level 3. A parked night whose sample differs needs its site's cell 0.

**Tests.** `TestI9a_AFlagOutlastsANightThatIsParkedAtTheOtherSite` and `TestI9a_AFlagOutlastsTheParkedBackupThatSetItAndARestartAlone`.
