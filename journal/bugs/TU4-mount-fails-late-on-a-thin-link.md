# TU4: A mount's read fails late after a crawl

Open. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** After reads over a thin link, the network was lost. `EIO` came after 17 s at 2 Mbit/s, 42 s at 500 kbit/s and 79 s at 200. The manual said about 15 s, and 0.8.0 took 327 s.

**Cause.** The slack in `wire/path.go` belongs to a connection, so it applies to `Prompt` callers too.

**What is left.** No fix has been tried. Capping the slack for those callers may fail reads on a link that is only full, so it needs measuring. The manual gives the longer time.

**Test.** `TestKnownBug_TU4_` in `internal/client/remote`.
