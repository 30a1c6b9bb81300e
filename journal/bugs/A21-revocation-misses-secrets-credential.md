# A21: A revocation missed credentials that were made from the secrets file

Fixed. Text that may be a serial or a name is revoked as both, and a name stays revoked for as long as the map has room.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** Two credentials that the cluster had never met still worked. One had a name of 24 hex digits, and `revoke` exited 0. The other was made under a clock that was years ahead, and worked again 570 days after its name was revoked.

**Cause.** The first was taken for a serial. The second outlived its revocation, which was dropped once the name's listed credentials had expired.

**Fix.** As above. Such a revocation now gives way only when all 20,000 places are taken, so the limit refuses nothing that it took before.

**Test.** `TestARevocationEndsWhatWasMadeFromTheSecretsFile`, which fails without the fix. `TestRevocationCoversRenewalsAndTokensUntilTheyHaveExpired` demanded an empty list after 700 days, and now demands that the place is free for another revocation.

**Cost.** The map keeps 40 bytes for each name that was ever revoked, up to that limit.
