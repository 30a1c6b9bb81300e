# F252: `errors.Is` finds no kind in the error of a cancelled call

Fixed in 0.8.0.

**Found by** a tester of the Go client (a model).

**How it shows.** After a context is cancelled or times out, most calls return an error whose `KindOf` is `Failed`, while `errors.Is(err, client.Failed)` is false.

**Cause.** The context's error is passed on bare. F16 gave a kind only to a destination's errors.

**What was tried.** Giving the context's error a kind where `Route.Do` returns it made the test pass. It was not kept: many other places, in restores, walks and audits, also return that error bare, so the test would have passed with the bug still there. A whole fix gives the kind at each exported call.

**Fix.** Each exported call defers `giveKind`, which wraps an error that has no kind. Iterators do the same for what they yield. A test reads the package's source, and fails for a call that does not. The files of `OpenFS` keep to `io/fs`, whose callers compare errors with `==`.

**Tests.** `TestF252_ACancelledCallsErrorHasItsKind` and `TestF252_EveryExportedCallGivesItsErrorAKind`.
