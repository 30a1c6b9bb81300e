# TU5: A backup neither ended nor failed behind a proxy with short tunnels

Fixed in 0.9.0. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** A proxy carried 12 KB/s and closed each tunnel after 5 s, so that one chunk could never cross. A backup of 600 KiB was still trying after 450 s. It came with the fix of LI2, and was never released.

**Cause.** Each failed try crawled, which kept the path slow, and `Route.Do` repeated a call for as long as it was.

**Fix.** A call gives up once the link has broken five minutes' worth of its tries while none of the client's chunks crossed. One try counts for a minute at most. Other calls are no progress, since a lease's renewals still cross.

**Cost.** A machine that gets no chunk through a full link for that long exits 5.

**Test.** `TestTU5_` in `internal/client/remote`.
