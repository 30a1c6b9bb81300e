# L28: The last whole backup before a shrunk one went before its 30 days

Fixed. The shrunk one stays until then too.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A whole backup was followed by a shrunk one and by another whole one. The preview gave the first 30 days, and it expired in 13. A seeded test that applies a plan day by day found it.

**Cause.** The shrunk backup expired first, and nothing else showed why the first was kept.

**Fix.** The first shrunk backup after each unshrunk one stays until that one is 30 days old.

**Test.** `TestR17_NoExpiryBringsAnotherBeforeThePreviewsDate` (400 seeds).

**Cost.** One more small backup is kept for up to 30 days. If it is erased, or ends by its own `--keep`, the earlier one goes once a later whole one has taken its place.
