# F16: Errors of a restore's destination had no kind in the Go client

Fixed.

**Found by** a tester of the clients (a model), as a lead without a script.

**How it showed.** For a folder that is not empty, `errors.Is(err, client.Failed)` was false. A full disk under `WriteFile` was `Failed`, where the command exits 5.

**Cause and fix.** The system's errors were passed on bare. `Restore`, `RestoreImage`, `WriteFile` and `WriteTar` now give them `Failed` or `Full`. The client's other calls were not searched for the same; `KindOf` calls any bare error `Failed`.

**Cost.** A caller that compared those errors directly must use `errors.Is`. The time was not measured.

**Test.** `TestF16_TheDestinationsErrorsHaveAKind`.
