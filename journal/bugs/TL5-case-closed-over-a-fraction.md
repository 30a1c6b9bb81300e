# TL5: A case closed over a folder whose date had a fraction of a second

Fixed in 0.9.0. Left by the fix of CH3.

**Found by** a tester (a model), with `case-closes-over-a-folder-dated-to-the-microsecond`.

**How it showed.** Two exports lay in folders such as `2027-01-08 03:00:00.123456`. A case on a file in one closed, and the same file restored from the other.

**Cause.** A fraction was part of a time only before a zone, so it passed for a person's number. Any name without a letter counted as a bare number.

**Fix.** The fraction and the zone are each optional. Only a name of digits alone is bare, so a form of date that is not recognised keeps the case open too.

**Cost.** Up to 64 folders with names such as `44-71` need a ruling.

**Tests.** `TestTL5_*` in `internal/node/tests/findings`.
