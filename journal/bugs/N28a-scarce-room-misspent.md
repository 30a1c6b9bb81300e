# N28a: Scarce room goes to packs that still have parity

Fixed. No data was lost, since the twin has its copy, but the site could outlast no further failure although it had the room to.

**Who found it.** A second reader of the tests of [the reserve](../room-for-repair.md), who ran their first workload again.

**How it showed.** With two nodes of eight down in a cell that was 70% full, `failures_tolerated` stayed at 0 in one run of two. The test had been given smaller packs, which fill all disks alike and so hide this.

**Cause.** Each node puts only its own jobs in order. A pack that has lost two shards is urgent for its first successor, and not for its second, which spends its room on any of its other jobs.
If the first is full, the second steps in later, when it has no spare room left either.

**What was tried.** As an experiment, takeovers that the reserve binds were limited to packs with no parity left. The test below then passed twice of twice, which shows that the room is enough.
That is no fix, as it never repairs the other packs.

**Fix.** A node adds up the shards of all packs with no parity left for which it might have to step in. Its other takeovers leave that much room. On roomy disks this holds nothing back.

**Cost.** Where room is scarce, other repairs wait.

**Tests.** `TestScarceRoomIsKeptForPacksThatAFullNodeCannotRepair` gives one node no spare room, so that it does not depend on chance. The four tests of the reserve run their first workload again, beside the smaller packs.

**That workload found another fault.** In 1 run of 10, the warning came so late that one pack could not be repaired. It counted all spare bytes, but a shard can go to only two nodes of eight.
The warning now leaves out each node's room for two shards. A model of the placement failed in 54% of 3,000 trials without that, and in none with it. On real disks two shards are a few megabytes.
