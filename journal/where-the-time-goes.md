# Where the time goes

## The question

Before the night is made faster: where does it spend its time at full size, and why are the last backups last?
One machine cannot tell, since there the clients and all 1,000 nodes wait for the same cores.
The smallest cluster that can has 64 hosts a site, where the number of catalog cells reaches its most, as in [the earlier runs](full-stand-in.md).
