# The global index

## The problem

A first night looks up and publishes 3 million new chunks, at two sites, in a few seconds. Nearly every lookup misses, and every key is random. The index is only a hint, so nothing may wait for its disk, yet a lost entry means a chunk stored twice for as long as both copies live.

## Storage

One owner's share of that night is about 400,000 chunks. Each is looked up, put if absent and finally flushed; on one core of a shared machine, median of three:

| | For each chunk | For 3 million at two sites, by arithmetic |
|---|---|---|
| Pebble as it comes, with Bloom filters and no log (`BenchmarkNewChunksInPlainPebble`) | 8.8 µs | 53 core-seconds |
| A map in front, flushed as sorted tables (`BenchmarkNewChunks`) | 1.1 µs | 7 core-seconds |

The whole window has 160 core-seconds. With batching, routing and 16 nodes in one process, but no TLS, 3.1 million chunks took 19 core-seconds (`BenchmarkFirstNight`), about 3 of them in the test's in-memory disk.

So changes go into a hash map, and reach Pebble as one sorted table when the node has been quiet for half a second, after 30 s, or at 512,000 entries. In front of Pebble is a Bloom filter in which a key touches one word. Ingesting a table also makes a full disk an ordinary error, where a failed memtable flush retries without pause. A node with no entries opens no database.

## Publishing to both sites at once

The first plan was put-if-absent at the primary, which would then copy the entry to the other site. A backup that followed at once could then miss at the other site, and the copy needed a queue and a failover path of its own.

Instead the gateway offers each entry to both owners at the same time. Every node is primary for half of its partitions, so a batch reaches all of them either way, and this adds no message. The primary's answer settles a race. If it is dead or refilling, the other answer is already there. When a race ends differently at the two sites, the gateway corrects the other one afterwards; if that is lost, the site merely points to another good copy.

That last claim was too easy. After a fifth of a night, 8 of 13,724 second copies outlived cleanup. Until the correction arrives, a lookup at the other site can name the loser, and the upload that claims it keeps it alive. A test reproduces this. A hit on a pack less than a second old is now checked with the primary; such a hit has to wait for the pack's flush anyway. The next run of that size left none of 15,625.

## Gathering rows

Every upload has a row or two for every owner, so the cost is in messages, not in entries. Two designs, with the index's calls for each backup in a fifth of a night on 16 nodes (a shared machine, so the rates that drive batching differed):

| Design | Calls |
|---|---|
| Each gateway batches its uploads, and sends to every owner; other cells through a relay (e7c8e41) | 5.9 |
| Rows meet at one hub in each cell, which batches for each owner | 2.8 |

In the first, 1,000 nodes also opened about 180 connections each, since every gateway reached every cell. So a site of more than eight cells adds a stage: nodes of one ordinal share a router, which reaches the hubs. Routers and hubs hold nothing, and the next node stands in for a dead one. [A thousand nodes](thousand-nodes.md) has what that did and did not cure.

Batches leave at most every 4 ms for lookups and 8 ms for publishes, at each stage. A request on a quiet node does not wait.

## Counting duplicates

An entry keeps its losers' refs until they are dropped, so `duplicate_chunks` is a count and not an estimate. It also makes an entry a set, so two copies merge by union in any order, and a loser can succeed a winner that is reclaimed.

## Healing

One mechanism covers a restart, an empty or old disk, a damaged table, a new map and a missed message. The node has a *gap*: a time from which it may lack entries. Each flush stores that time, so a rolled-back disk brings the right gap with it.

1. It compares digests with the other site's owners, and pulls the partitions that differ.
2. If they have a gap too, or do not answer, the site publishes again from the packs' tables, but only the packs made since then, with room for clock skew.
3. It asks the pack directories which of its refs are gone, and drops those.

At first an orderly stop was no special case, and step 2 sent each pack's rows by themselves. After `dev down` and `dev up`, 200 nodes were then still refilling 25 s later, since every message waited its turn at three stages. Now rows of many packs travel together, and two owners that both stopped in good order skip step 2.

Whoever fails to deliver a change remembers the owner, and nudges it until it hears. So `Drop` never has to fail, and a dead index node does not hold up cleanup. If that witness dies too, a daily check finds the gap.

Entries are published before their pack is registered. Each new ref is therefore checked against the directory once, 10 to 20 s later, and dropped if its pack never came.

## What is left

- Adding a cell moves both copies of a partition at once, so it ends in a rebuild from every pack's table. Handing entries over from the old owner would be cheaper.
- A purge reads the node's whole store. It runs only after a fault, but at billions of entries for each node it wants an index by pack.
- While both copies of a partition are refilling, its chunks may be stored again. They are counted as duplicates, and stay until their backups go.
