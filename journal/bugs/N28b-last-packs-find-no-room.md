# N28b: the last large packs may find no room

Open. With the twin gone and two of eight nodes down, 46 large packs need about 95% of the other disks to get one spare shard each.
In one run of the suite on a crowded machine, some pack still had none after twelve minutes. The same test then passed 42 times of 42.

It has not been traced. The likely cause is that a shard can go to only two nodes, and both have filled with shards that could have gone elsewhere.
`TestTheOnlyCopyWithNoParityLeftComesBeforeTheRoomForBackups` asserts the promise, so this bug can fail the suite.

In that same run the warning about room for repair came one pack too late. It now leaves each node room for four more shards, not two.
