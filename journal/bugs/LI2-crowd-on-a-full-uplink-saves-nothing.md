# LI2: A crowd of backups behind one full uplink saved almost nothing

Fixed in 0.9.0. 0.7.0 and 0.8.0 have it. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** 60 machines backed up 3 MiB each through 10 Mbit/s with a buffer of 50 ms, which should take 160 s. After 270 s the link had carried 321 MiB for the 180 needed, and none was saved. In the end 37 exited 5. Four at a time passed, and so did `--limit-rate 20KiB`.

**Cause.** On a full link, TCP's own backoff silences a connection for seconds. The client took 1 to 5 s of silence for a dead node, and the put of several MiB started from its first byte. A Save, which cannot be divided, met the same.

**Fix.** The pool measures its path, and bears the silences that the path explains (`wire/path.go`). Puts take turns and go in pieces that follow the rate (`remote/transfer.go`). A Save that is too large for its link is withdrawn, and the backup goes on with an upload. [The design](../full-links-at-the-client.md) has the figures.

**Cost.** On a connection that carries under 2 Mbit/s, a node that hangs costs more than two seconds. Slow clients make smaller packs. The measure of requests comes from the node, so a node of 0.8.0 gives none.

**Test.** Those that begin `TestLI2_`, in `internal/protocol/wire` and `internal/node/tests/limits`.
