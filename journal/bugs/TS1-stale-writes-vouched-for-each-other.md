# TS1: Stale S3 writes passed for each other's repeats, and erased newer objects

Fixed before any release had it. It was a hole in MA1's fix.

**Found by** a tester who attacked that fix (a model).

**How it showed.** An endpoint froze behind HAProxy, which keeps connections open. When it woke, stale DeleteObjects calls erased newer objects. With `retry-on 503`, so did each stale PUT and DELETE.

**Cause.** An endpoint took a request for the repeat of a refused one, and so for a slow clock's, if it had the same address and lag. All of a bucket's batches have one address, and a balancer repeats the very same request.

**Fix.** The repeat must be for the same object, and be signed at least 3 s later with the same lag. Requests that were held up together have lags that differ by just as much as their signatures. Each refusal vouches for one request.
A repeat is also no longer dated by the endpoint's clock, which shut a slow host out for as long as it was behind.

**Test.** `TestTS1_OnlyALaterSignatureWithTheSameLagPassesForARepeat`.

**Cost.** A client with a slow clock must go on trying for 3 s: see [TS3](TS3-slow-clock-is-refused.md).
