# A38: A spent token enrols again after both sites go back with their state folders

Fixed in 0.6.0 by [N14](N14-credentials-end-with-a-life.md): a token no longer has to outlast a restart of both sites. The rest of the page describes 0.5.0.

**Who found it.** A developer who tried a limit that [A34](A34-spent-token-enrolled-again.md) states.

**How it shows.** A token is spent, and both sites start on images of whole machines from before that. Until it expires, the token enrols a second key.

**Why there is no fix.** As for [X1](X1-whole-machines-go-back.md): the disks and the second machine are the same as in a run in which both sites only lost power, and the token was never spent. In that run it must work.

**Test.** `TestKnownBug_A38_ATokenEnrolsAgainOnOldMachines` (removed).

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N14](N14-credentials-end-with-a-life.md) cover this now.
