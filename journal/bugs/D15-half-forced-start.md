# D15: A forced start that was begun could be neither finished nor given up

Fixed. A forced start is now an ordinary new life with a lower bar, and leaves nothing on disk that others wait for.

**Who found it.** The review of 0.4.0.

**How it showed.** The operator forced the first of four voters, and then the other nodes returned. All eight were up on sound disks, and nothing restored, even with every node forced.

**Cause.** The forced node stored a term of the next era. The others waited for that era to get a leader, and the flag worked only while too few answered.

**Fix.** Eras are gone, since [every life](D3-abandoned-history.md) has terms of its own. The flag is in the node's answers to polls, so one forced node is enough for the four.

**Test.** `TestR16_AForcedStartThatIsBegunEnds` never settles without the fix.

**Cost.** None.

**Attacked.** By reading: all four nodes forced at once, and a better log that arrives late. The second ends the forced life, and the operator must force again. Nothing is lost.
