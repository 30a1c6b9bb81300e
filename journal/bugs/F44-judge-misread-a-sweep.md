# F44: The simulation's judge misread what old disks had reclaimed

Fixed. The judge was wrong.

**Found by** a developer's run of seed 8 of the kind `keys`, which CI runs. It passed 48 repeats.

**How it showed.** The judge said that a site had reclaimed a chunk of a backup.

**Cause.** The trace has two sweeps that reclaim the chunk at 10.9 and 11.2 s, when no backup had it. The site's disks were copied at 11.8 s, and put back at 16 s. It adopted a later backup with that chunk, did not call itself whole, and had the pack again at 17.4 s. The judge means to allow just that. But it read the reclaimed slots from a sweep's `due`, which only says that their space must not wait.

**Fix.** It counts the slots that two cycles found unmarked before the disks were put back. That no longer excuses a slot that was due and only condemned.

**A gap in that.** A tester (a model) saw that it counted any two cycles, even if one between them had marked the slot. It now takes two sweeps in a row with no rescue between them, as the directory does. The first sweep on old disks may follow any earlier cycle.

**Wrong guess.** That a sweep had been applied only after the restart.

**Cost.** None to the product, since only the simulation's judge changed.

**Test.** The seed does not replay exactly, so only the trace shows the cause. `TestOldDisksExcuseOnlyWhatTheyHadReclaimed` has the rule.
