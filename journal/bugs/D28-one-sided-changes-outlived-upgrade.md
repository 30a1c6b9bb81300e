# D28: A lock or hold that 0.4.0 had left at one site stayed there

Fixed. Two records without names that have one number, and different locks or holds, are merged when the cells compare.

**How it showed.** Found by reading what the upgrade does with the damage of [D1](D1-decision-by-number.md). Under 0.4.0 both sites went back, a change used a number again, and then one site's newer disks returned. Each site had a change that the other lacked. After the upgrade that stayed so: the lock went with its site if that was lost, and the hold could never be released, since the site that lacked it refused.

**Cause.** Records without names were compared by number alone.

**Fix.** Their summaries carry a digest of the lock and the holds. A difference counts as a fork, so both sites keep the later lock and the holds of both. The result has a name, so that the other site takes it up.

**Test.** `TestR16_ChangesThatAnEarlierReleaseLeftAtOneSiteReachBoth`, which fails without the fix.

**Cost.** One hash for each such record in a comparison. A hold that only one history had released comes back, and can be released again.

**Not mended.** Where the numbers differed, 0.4.0 has already replaced one record's holds by the other's. The changelog tells users to compare with their own records.
