# A sweep of two billion chunks on real nodes

## The question

The brief's first failure at scale is a sweep over two billion chunks, while 50,000 clients get hits on those that it has condemned. So far only generated records have been swept at that size, with no log, index or network.
One machine holds 50 million real chunks at most, since each takes about 830 bytes over both sites. So only separate machines can answer this:

**With two billion chunks on 1,008 nodes, a tenth of them erased, 50,000 uploads using pieces of that tenth, and a host lost meanwhile, does a cycle take under five minutes? Does no backup fail, does the p99 at most double, and does each site alone then restore all that was kept?**

The store needs 1.7 TB and a host has 24 GB to spare, so 126 hosts are about the fewest that leave room for compaction.
