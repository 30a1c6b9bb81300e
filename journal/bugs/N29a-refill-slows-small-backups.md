# N29a: A refill over a thin link slows small backups over threefold

Fixed. The aim is that every small backup beside [a refill](../refill-over-a-thin-link.md) takes at most three times its usual time. No backup has failed for it.

**Found by** a model, before 0.6.0 was released. Whether it was testing or developing was not recorded.

**How it showed.** With real processes at 10 Mbit/s, small backups that usually take 0.06 s took 0.34 s at the median, and 0.59 s at most.
In simulated time a backup of 20 KiB usually takes 57 ms, and the first beside the refill takes about 300 ms in most runs. Of the backups of 1 KiB, 5 to 9 in 32 missed the aim in each of three runs.

**The test was loosened.** It first demanded the aim of every backup. After it failed, it excused the first backup, and after it failed again, one in ten, up to 500 ms.
The test was right and the product was not, so that should not have been done. A second reader put the demand back.

**Cause.** The refill always kept at least 64 KiB asked for, which holds a link of 10 Mbit/s for about 50 ms, and a small backup crosses the link several times. The first also opens the connections to the new nodes.

**Fix.** The refill [asks for parts of chunks](../refill-over-a-thin-link.md#parts-of-chunks).

**A wrong guess.** The simulation's chunks of 4 KiB were thought to be why it comes nearer the aim than real processes do. With chunks of 64 KiB its times were the same.

**Cost.** It was not measured apart from [the refill as a whole](../refill-over-a-thin-link.md#parts-of-chunks).

**Test.** `TestARefillFillsAThinLinkAndSlowsSmallBackupsThreefoldAtMost` makes the strict demand of backups of 20 KiB at 10 Mbit/s, and of 1 KiB at 5 Mbit/s. Before the fix, 65 or 66 of 67 of the second kind missed it in each of three runs.
