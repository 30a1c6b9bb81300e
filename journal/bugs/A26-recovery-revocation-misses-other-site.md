# A26: `credential revoke --recovery` exited 0 while the live credential's site was away

Fixed. It exits 6 and names the absent site if that is known to have a live one, or if the command has ended none that was live.

**How it showed.** Found by a tester of the operator's tools. East had once issued a recovery credential for a name, in a drill, and west issued the real one. With west paused, the command revoked the dead record and exited 0. The real one went on restoring.

**Cause.** The client dropped a site's failure once the other had returned any record.

**Fix.** It lists each site's records before it revokes there. Each site has copies of the other's, so it knows of a live one that it cannot end.
One that was issued during a cut is unknown to it. So with a site away, a name that had no live credential here is in doubt too. A serial names its site, and is never in doubt.

**Test.** `TestRevokingARecoveryCredentialFailsWhileItsSiteIsAway` in `access`.

**Cost.** One more call at each site. While a site is away, a second revocation of the same name exits 6.

**What was rejected.** Exit 6 for every name while a site is away: ending the surviving site's own credential on that day is what the option is for. So if both sites issue one for a name during a cut, the command ends only that of the site in reach, and prints which.
