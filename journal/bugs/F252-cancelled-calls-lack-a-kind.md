# F252: `errors.Is` finds no kind in the error of a cancelled call

Open.

**Found by** a tester of the Go client (a model).

**How it shows.** After a context is cancelled or times out, most calls return an error whose `KindOf` is `Failed`, while `errors.Is(err, client.Failed)` is false.

**Cause.** The context's error is passed on bare. F16 gave a kind only to a destination's errors.

**What was tried.** Giving the context's error a kind where `Route.Do` returns it made the test pass. It was not kept: many other places, in restores, walks and audits, also return that error bare, so the test would have passed with the bug still there. A whole fix gives the kind at each exported call.

**Test.** `TestKnownBug_F252_ACancelledCallsErrorLacksItsKind`.
