# S3: A backup was acknowledged while its older chunks were at one site

Fixed. A commit now needs word from every cell that holds its chunks, at each site, that they can be read there.

**Who found it.** The review of 0.4.0.

## How it showed

One of east's cells was destroyed, or three of its disks emptied. A later backup inherited chunks from its parent, or found them in
the index, and exited 0. With west gone, east could not restore it. The window lasted until the repair or the backfill ended.

## Cause

A parent counted as whole unless a cell had announced a lack, which a cell that is down cannot do, and which was sent for only two
seconds. A claim asked the directory, where a pack is sound until it is lost at both sites.

## Fix

Rule R19. `claim.Confirm` sends each cell its share of the refset, at both sites. The cell passes a barrier, copies packs that a rebuild
still lacks, and asks the six nodes of each pack. A slot counts once four say that they have a piece of it, so two nodes that are down
or slow cost nothing. A node answers from its table of places and the size of the file. For a rebuilt shard that has fewer slots than its pack
it reads the shard's table, and remembers that.

- A group asks once, beside the storing of its pack. A large commit asks beside the writing of its key, and includes its own earlier packs.
- An index hit that a site cannot read is a miss, and the chunk is sent again.
- A commit that inherits such chunks waits a little, and fails as stale. The client's last try has no parent, and so sends them again.
- An answer over 2 seconds late, or to a repeated commit, asks again. If that fails the outcome is unknown (exit 6), since the backup is logged.

## Tests

`TestR19_` in `internal/node/tests`: a cell that is down, one that starts late, three emptied disks under small and large backups, and a commit that
outlasts some disks. All fail without the fix. `TestR19_` in `internal/stores/packs` covers removed files, partial shards and merged packs.

## Cost

- Each commit makes a barrier and a round of calls in each holding cell at each site: six lookups a pack, and a read of the table of each rebuilt and thinned shard
  that is not among the 131,072 that its node remembers. A large commit crosses the link once more, beside its key.
- While a site cannot read some chunks, backups that use them wait, read everything again and store second copies, or exit 5.
- A repeated commit that finds the twin gone exits 6, where it exited 0.
- The node protocol gains `shard.holds`, and a purpose in `claim.claim`.

## What was not taken

A lease from each cell's leader would be cheaper, but outlives the disks. Comparing counts of slots, as the audit does, passes a shard
that lacks a live slot and still has dead ones. Reading the table of every thinned shard failed the test that a commit
reads only what changed, so a count is trusted for shards that came with their pack.

**Attacked.** Backups were made while up to eight disks of a cell were empty or old, on one cell and on two, and then read from each site with two more nodes of each cell down. It held.
