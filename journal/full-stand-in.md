# The full stand-in on separate machines

## The questions

On one machine, 1,000 nodes share 32 cores with their clients, and have two catalog cells. That cannot answer these:

1. Do 1,000 nodes take 50,000 commits a second, and is that 80% of four times what a quarter of the machines take?
   The index's hub and the collector of rounds are each one node of a site, so either may be the limit.
2. Does a night on 60 GB of sources, with a million machines, lose nothing when a whole host goes at its peak? How long do backups wait?
3. Do large backups and restores grow at 80% of linear?

The smallest cluster that answers them has 64 hosts a site, since that is where the number of catalog cells reaches its most, eight.
