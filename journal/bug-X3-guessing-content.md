# X3: A machine can find another's short, predictable content by guessing

Open. It comes with keeping each chunk once; guessing an open case's paths can be closed, and is not yet.

**How it shows.** With 245 queries, a machine found six unknown digits in another source's short file. The same worked between an erasure and cleanup. There is no limit on the rate, and no entry in the trail.

**Cause.** A client sends only the chunks that the cluster lacks, so the cluster must say which it has.

**Left to try.** To ask for every short chunk, whether it is stored or not, and say nothing of it afterwards. To limit and record a machine's queries. And, by reading, a machine can test guesses at an open case's
paths by backing them up and asking which cases that backup touches.

**Test.** `TestKnownBug_X3_AMachineGuessesAnothersShortFile`, expected to fail.
