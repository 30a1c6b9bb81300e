# Y18: A backup of many large attributes took over 400 MB

Fixed.

**Found by** a developer (a model), in a run of [old scripts](scripts-of-0.5.0.md) on busy cores.

**How it showed.** 16,000 files with an attribute of 60 KB each took 424 MB once, where 300 are promised.

**Cause.** No budget leaked: with a collector that stops the world, at most 43 MB were live. Reading attributes makes garbage very fast. On busy cores one collection took long enough for the heap to grow from 174 to 511 MB, and Go's limit of memory is soft.

**Fix.** Whoever is about to read a large attribute waits for a collection if the heap is over the limit. Five runs of each in turn, with 32 threads on three cores, took 449, 290, 255, 321 and 617 MB before, and 259 to 266 MB after.

**Cost.** None that showed: each run took 6 or 7 s.

**Test.** `TestY18_NoLargeAttributeIsReadWhileGarbageIsOverTheLimit`.
