# AR14: One lost file of an archive cost a whole backup, and a key with a space was "no key"

Fixed.

**Found by** two testers, of the operator's tools and of public bug reports (models).

**How it showed.** Without the data file that had 4% of the bytes, none of 200 files restored. A key with a trailing space, a byte order mark or in UTF-16 "held no private key".

**Cause.** The trees' nodes were stored once, among the data. The key's text went to age as it was.

**Fix.** The nodes are also written to files of their own, which a reader falls back on. They stay among the data too, so 0.8.0 reads such an archive, and it needs no format level. A key's file goes through the reader of text that people have saved, and its lines are trimmed.

**Cost.** An archive grows by the size of its trees, which are read once more.

**Test.** The tests `TestAR14_*`, and `TestR31_DamageIsNamedAndSparesTheOtherBackups`, which now harms the new files too.
