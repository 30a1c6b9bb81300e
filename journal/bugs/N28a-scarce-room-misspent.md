# N28a: Scarce room goes to packs that still have parity

Open. No data is lost, since the twin has its copy, but the site can outlast no further failure although it had the room to.

**Who found it.** A second reader of the tests of [the reserve](../room-for-repair.md), who ran their first workload again.

**How it showed.** With two nodes of eight down in a cell that was 70% full, `failures_tolerated` stayed at 0 in one run of two. The test had been given smaller packs, which fill all disks alike and so hide this.

**Cause.** Each node puts only its own jobs in order. A pack that has lost two shards is urgent for its first successor, and not for its second, which spends its room on any of its other jobs.
If the first is full, the second steps in later, when it has no spare room left either.

**What was tried.** As an experiment, takeovers that the reserve binds were limited to packs with no parity left. The test below then passed twice of twice, which shows that the room is enough.
That is no fix, as it never repairs the other packs. A node should hold its other takeovers back until no pack of the cell that it could help is without parity.

**Test.** `TestKnownBug_N28a_ScarceRoomGoesToPacksThatStillHaveParity` gives one node no spare room, so that it does not depend on chance.
