# V2: A test of old disks failed now and then

Fixed. The test was wrong, and the site was right to answer.

**Found by** a run of CI on the release, and repeated by a tester of the marks (a model).

**How it showed.** In `TestR16_AnEntryThatCameAheadOfItsCaseHidesNoCase/east`, a site on old disks answered where the test wanted a refusal, in about one run of a hundred.

**Cause.** The test needs copies of west's disks that have a case's audit entry and lack the case. It took them one second after the entry came, since west makes the change two seconds after. But west's leader also starts that two-second wait when it is elected, which may have been just before. The copies then had the case, and east rightly caught up from them.

**Proof.** The old test was run 360 times, six at once, and printed both premises. It failed in just the 2 runs in which west had made the change, and passed in the 358 in which it had not. The case's opening never failed.

**Fix.** The test loses west's proposals to the cases' log until the copies are made. It asserts that each of west's nodes has only the deposit, and that each of east's marks covers the entry. Nothing that it demanded is gone, and with `awaitsCase` switched off it fails at both sites. It passed 240 runs, six at once.

**Wrong guesses.** A lagging follower, an election and a missing mark had been suspected. The first form of the new assertion read the mark from the wrong folder, and so found zero.

**Cost.** None.
