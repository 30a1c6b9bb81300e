# TS5: An archive with new S3 objects stalled an import into a cluster of 0.8.0

Fixed before any release had it, for the new client. MA1's fix had caused it.

**Found by** a tester of the fixes to archives (a model).

**How it showed.** The import printed nothing for minutes.

**Cause.** The object's manifest had the date `sent`, which an old node refuses as unavailable, and the client kept trying.

**Fix.** An import leaves that date out below level 5. A client of 0.8.0 still stalls so.

**Test.** None in CI, which has no node that lacks the field. The tester's script imports with the old client, and still fails. With the new client in its place it passes.
