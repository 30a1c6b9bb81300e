# LI2: A crowd of backups behind one full uplink saves almost nothing

Open. 0.7.0 has it. Nothing that was saved is lost.

**Found by** a tester, a model, on real processes.

**How it showed.** 60 machines backed up 3 MiB each through 10 Mbit/s with a buffer of 50 ms, which should take 160 s. After 270 s the link had carried 321 MiB for the 180 needed, and none was saved. In the end 37 exited 5. Four at a time passed, and so did `--limit-rate 20KiB`.

**Cause.** On a full link, TCP's own backoff silences a connection for seconds. `tick` in `internal/protocol/wire/watch.go` closes it after 1 to 5 s of silence, and the put of several MiB starts from its first byte. With a patience of 20 s, the tester saw all 60 saved in 204 s.

**The fix that is left to try.** Halve the put after each broken one, and grow the patience with each.

**Test.** `TestKnownBug_LI2_ACrowdBehindAFullUplinkSendsItsDataAgainAndAgain` in `internal/node/tests/limits` has 24 machines share 2 Mbit/s, with a model of TCP's backoff. The link carries 72 MiB for 48, and they do not finish in time. Two at a time do. With twelve machines it did not show.
