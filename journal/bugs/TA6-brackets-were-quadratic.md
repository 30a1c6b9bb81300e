# TA6: An exclude over many symlinks took quadratic time if their targets had `[`

Fixed in 0.9.0.

**Found by** a tester (a model), with `quadratic-with-brackets`.

**How it showed.** 3,000 symlinks and 15,000 files took 15 s, against 0.7 s. No release had this.

**Cause.** The index of patterns filed each under the names before its first backslash.

**Fix.** Escaped names count as spelled out.

**Cost.** None is known.

**Tests.** `TestTA6_*` in `internal/client/source`.
