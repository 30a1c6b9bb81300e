# C27: A named path pulled in the cache around it

Fixed. In a skipped folder, the way to a named path is only a way.

**Who found it.** The review of 0.4.0.

**How it showed.** With `--exclude-caches`, naming one file deep in a cache saved all that lay beside it.

**Cause.** The folders on the way were described as if the cache had listed them, and so were listed in turn.

**Fix.** A listing whose names were dropped keeps them as waypoints.

**Test.** `TestAPathNamedInACacheBringsNothingElseOfIt`, and the script `named-path-pulls-in-cache`.

**Cost.** None.

**Attacked.** By the seeded `scopes.py`. It held.
