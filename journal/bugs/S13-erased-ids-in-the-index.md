# S13: An erased chunk's ID stayed in the index's files

Fixed. The index holds IDs only enciphered, under a secret that clients lack.

**Who found it.** The review of 0.4.0.

## How it showed
After an erasure, `gc --wait` and the deadline, the ID that follows from a file's text and a client's config was still in the index's tables and manifest.

## Cause
A deletion is a tombstone that holds the key, and a large index is seldom compacted.

## Fix
Each ID is enciphered under a key derived from the master secret before it reaches the index. An index of the old format is deleted and refilled, which also
takes away the IDs that were erased before. Someone who has the master secret as well as the disks can still confirm a guess from a deleted entry.

Compacting the ranges of dropped IDs was rejected: IDs are random, so a large erasure would rewrite the whole index. Keeping the partition's 14 bits in the clear would have
saved the refill, and would have confirmed a guess in any small index.

## Test
`TestTheIndexsFilesConfirmNoGuess` in `internal/node/tests`, which fails without the fix.

The script that first showed it proved its search by finding a kept chunk's whole ID, which only the index had. It can no longer tell. `TestNoFileConfirmsAGuessAboutErasedData` replaces it: after an erasure and `gc`, it searches
every file of every node for any quarter of the ID, as shards hold them, and must find a kept chunk's.

## Cost
The index's format is version 2. After the upgrade every node refills its part from the packs' tables. Until `status` is healthy, a chunk that is not in a backup's parent may be stored again.

**Attacked.** Every file of every node was searched after an erasure, the standby index included. It held.
