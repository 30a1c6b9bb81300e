# F252: `errors.Is` finds no kind in the error of a cancelled call

Open. No fix has been tried.

**Found by** a tester of the Go client (a model).

**How it shows.** After a context is cancelled or times out, most calls return an error whose `KindOf` is `Failed`, while `errors.Is(err, client.Failed)` is false.

**Cause.** The context's error is passed on bare. F16 gave a kind only to a destination's errors.

**Test.** `TestKnownBug_F252_ACancelledCallsErrorLacksItsKind`.
