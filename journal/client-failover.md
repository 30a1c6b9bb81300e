# Choosing a node and a site

A client must cost one TLS handshake for a small job, since 52,000 of them start in one window. It must also
get past a paused site quickly, and a paused node accepts a TCP connection and then says nothing.

| Option | Why not, or why |
| --- | --- |
| Try the nodes in turn | Each silent node costs the transport's second of patience: 8 s for one site. |
| Dial both sites at once | Doubles the handshakes, which are among the largest costs of the night. |
| Send the call itself to a second node after a delay | `Begin` would open two uploads, and a slow commit would be doubled just when the cluster is busy. |
| Race only the connection, after a delay | Chosen. It costs nothing while the first node answers. |

These were compared by reasoning. The delay is 0.4 s, longer than the usual 250 ms, because a node at the peak
of the night can be slow to shake hands, and hedging then would feed the overload. The second wave has one node of each
site, and each later wave doubles. In simulated time, a restore whose home site is paused ends after 0.4 s.

A failed node or site goes to the back of the line for 30 s and is never dropped, so stale knowledge costs time only.
Patience counts from the first failure and not from the start of the call, so a slow call still gets its retries.
At first the same held for dialling, and a paused site took 9.5 s of simulated time to report: the transport's wait for a
handshake, and then all the patience. Time spent dialling silent nodes now counts.

A restore prefers its backup's home. Only the home lists an unconfirmed backup (R6), so asking the twin
first could report as missing a backup that is there. It also spreads a storm as the backups were spread.

On an overloaded machine, one restore of many failed at its opening call while nodes were being killed, with an error that named a
dead node. The likely cause is an election that outlasted the 4 s. Opening now waits 15 s if any node can be reached, and still 4 s if none can.

## A cell that is split

On separate machines, with a cell split three against five, some restores exited 5 with "no leader". In simulated time,
clients that could use both sites never failed (72 splits), but took up to 20 s. Those held to the split site by `--site`
did fail so, even to list. Each of the three made a call wait 5 to 10 s for a leader, and two or three of them used its patience up.

A node with no leader that cannot reach most of its voters now refuses reads and Begins at once. In 24 splits, once the
nodes had noticed, every listing at that site took under 2 s and every restore under 4 s
(`TestReadsPassTheCutOffNodesOfACellThatIsSplit`). The first version left out reads of chunks, which also wait for a
leader before they fail. A shorter wait for a leader would have failed calls during slow elections.

Reading the code showed a second way to that exit: two slow refusals ended a call before its turn to the other site. A call now
tries each site before it gives up (`TestACallTriesTheOtherSiteHoweverSlowlyTheFirstRefuses`).

A restore with `--site` still fails if three of its shards are across the split. That flag promises to read one site only.

## Dialling, maps and tickets in detail

- A small job uses one connection to one node. A large backup is striped over its cell, and a large restore over up to eight nodes.
- After 0.4 s of silence the client dials two more nodes, one at the other site, and then twice as many each time. A backup, being one of thousands, adds them singly and ever more slowly.
- After a failed read it asks for fewer packs, so that each can come from the site that has it.
- It fetches a newer map when a reply names one or a whole cell is silent. A running backup or restore asks for new nodes every five seconds.
- A change carries a ticket from the cell that judges it (R18). If that has perished, the client takes a new one, up to three times. A change to the holds on sources, a policy or a quota, or a revocation, takes none from a cell that has started again, since it could then act twice.
- A backup gets its ticket with its ID, and fetches a new one if that is over a minute old at the commit. A node renews the ticket of a commit or a redaction for as long as it works on that.

## The exact rules

[The manual](../docs/client.md) has what a user acts on. These are the fine cases, as of 0.8.0.

A backup goes to the nearer site, so that its data crosses the link between the sites only once. A restore starts at the site where its backup was made. `--site` (`Options.Site`) names a site instead, and gives up failover to the other.

The client [measures the round trips](nearer-site.md) by itself, which can take one more connection and up to 0.4 s, and keeps them in its cache. If neither site is clearly nearer, it picks one at random.

A call that fails is repeated on the cell's other nodes, and then at the other site. The client dials further nodes as soon as one refuses, or is silent for 0.4 s. For 30 s after a node or site has failed, it tries the others first.

| When | The client keeps trying for |
| --- | --- |
| Nothing answers. | 4 s, or 15 s in the middle of a restore |
| Nodes answer, but have no leader or cannot reach the other site. | 10 s, or 15 s in a restore |
| A restore's nodes are running, and are choosing a leader. | A minute to open it, and then 5 minutes. It hands nothing over meanwhile. |
| Nodes are busy, or the client is out of file descriptors. | A minute |
| A restore's leases run out before they arrive. | A minute |
| Nodes take a backup's connections and say nothing. | About a minute, or up to five while any shows signs of life |
| The machine [loses its network](../docs/laptops.md#sleep-and-a-change-of-network) during a large backup or a restore. | 5 minutes |

It then gives up with [an error](../docs/client.md#errors). A backup that is under way [waits longer](../docs/backup-reference.md#failures-and-interruptions).

The config holds a map of the cluster, and the client fetches newer ones by itself, even during a backup or a restore. It never goes back to a site that has been replaced, or over to a [second cluster](../docs/runbook.md#two-clusters).

### Changes

A change is a lock, a hold or its release, an erasure, a redaction, or a change to a case, a policy, a quota, a credential or the cluster's shape.

The client repeats a change safely, since all of its tries [share one request ID](../docs/design.md#changes-at-two-sites) and only one can act. After an error it withdraws the request. If it cannot confirm that no try acted, the error is `Unknown`.
That is also the result if the cell restarts during a revocation, or a change to a policy, a quota or the holds on sources.

### The cache

The cache is `$XDG_CACHE_HOME/lockvault`, or in the system's cache folder. It stays near 1 GiB, and any number of processes may share it. It holds no key of a backup and no plain data, only these:

- Encrypted parts of backups' file lists, and the cluster's newest map. Both are verified when they are read.
- A [TLS session](../docs/credentials.md#sessions) and the round trip for each site.
- Notes of this machine's erasures and of each source's last backup, by which it refuses [a site on old disks](../docs/runbook.md#old-disks-and-no-twin).

Damaging or deleting the cache loses no data. It costs time, and the notes, which matter only if a site [goes back to images of whole machines](../docs/promises.md#what-is-not-covered) while the other is out of reach.
A client without a cache finds the nodes through its config, so [keep that up to date](../docs/credentials.md#expiry-and-renewal). `Options.Cache` takes another folder (`CacheFolder`), none (`NoCache`), or any type with `Get` and `Put`.

A restore of a file that hundreds of backups have changed also borrows up to 2 GiB on that disk, for encrypted chunks. With no folder, or under 4 GiB free, it does without, and may be slower.

### An open backup

An open backup fetches only what is read, and reads ahead of a sequential reader. You may keep it for days: it takes a lease
when it is used, gives that back when it is idle, and works again after an outage. Once an erasure is acknowledged, every
call fails as `NotFound`. Only a missing path is also `fs.ErrNotExist`. [`mount` and `nbd`](../docs/mount.md) are built on it.
