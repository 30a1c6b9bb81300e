# Z3: Two names could share a series, and the older one's only backup expired

Fixed in 0.8.0, from `upgrade finish` on. Released in 0.7.0 and earlier.

**Found by** a reviewer (a model), by reading.

**How it showed.** A source with 10,000 names has two with one tag once in 86. A policy then took the later for a newer backup of the earlier.

**Cause.** A series was known by 32 bits.

**Fix.** A record has 96 more, which stored records get [with their jobs](../jobs-of-stored-dumps.md). The planner and each site's check of an expiry compare them where both records have them.
If two names do share a tag, a record that lacks the rest is kept apart from both.

**Tests.** The `TestZ3_` tests in `formats/policy` and `node/tests/expiry`. Both fail without the fix.
