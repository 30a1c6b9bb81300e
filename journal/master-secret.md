# Changing the master secret

## The problem

Whoever had a copy of `secrets.json` could make any credential, pose as a node and read stolen disks, for ever ([Y2](bugs/Y2-master-secret-cannot-be-changed.md)).
An earlier look found that wrapping the keys anew is the easy part, and alone would only make people think that a leak had been dealt with.
The hard parts are that the file also holds the root key, that a forged certificate looks like a renewed one, and that a node cannot write its config.

## All that comes from the file

| What | Changes | Why |
| --- | --- | --- |
| The root key | Stays, and a new one is added. A node needs its key in the map, or the newest root's signature inside its certificate. | Receipts, the trail's seals and archives name the first root, and clients that were away trust only that. |
| The issuer's key | Stays, and is no longer enough. A certificate needs a keyed hash by the secret in force, or a place in the kept list. | The same. Clients of 0.7.0 go on unchanged. |
| Enrolment tokens and recovery credentials | End when the secret comes into force | Their keys are on no record, and they are short-lived. |
| S3 keys | End then too | A node's certificate or the disks gave their secrets. |
| Keys of session tickets | Are spent then | They are random, but any node may ask for them, or plant some. A key's ID is now a keyed hash of it. |
| Tickets of searches, and a review's progress | End then | A client brings them, so a forged one would skip an audit entry or a search. The client starts again. |
| The wrapping key | New wraps use the new one then, and old ones are rewritten | |
| The key of cases and of holds on sources | The same | |
| Groups' secrets | With the wraps | They are random shards. A rewrite gives each member its own. |
| Series' tags, filters' and names' hashes, IDs of a case's names | Stay | Records are found by them. |
| The dedup secret and the index's names | Stay | Changing them would store everything again. |
| Grants, and the signature of a parent's root in a backup's first answer | Stay | They are good only with a working credential, and name chunks whose keys the forger lacks. Uploads hold grants for days, and must not fail. |
| Tickets of requests, the tiebreaker's turns and archives' keys | Are not derived from it | |

## Choices

All of these were reasoned, and only the chosen ones were built.

| Question | Chosen | Passed over |
| --- | --- | --- |
| How to trust nodes | Keep the authorities, and add a proof in the identity. A node's certificate is signed by every root since the first, so a caller that has missed rotations checks one signature. | A new root that the old one signs: old clients take chains of two at most, and every verifier of receipts would need a history. A root that only claims to be newer would let the thief claim the same. |
| How nodes get the secret | Each seals it under its own private key, and the map keeps the result. It travels only inside TLS. | Sealing to public keys: that needs no node to answer, but their keys are on no record, and every client would get a map that a quantum computer opens. |
| Which key a node is known by | That of its config | A fresh key in the state folder would also shut out whoever copied a config. But a node that lost that folder could then be told from the thief only by a new config. Making configs again before a rotation gives the same without the lock-out. |
| Old certificates | A list of 8-byte keyed marks that every node keeps, in 256 records | "May only renew" fails running backups, read-only configs and old clients, and makes a whole fleet renew in one night. A look-up in cell 0 for each certificate makes every cell depend on it. The map would grow by half a megabyte for each client. |
| What a thief has issued through the cluster | Each record notes the credential from the file at the top of its chain. Only the first administrator's and the caller's are trusted, and any that are named. | Ending all people's credentials leaves the thief's machines, and keeping all leaves his administrators. |
| Old sub-keys | Kept for good, sealed under the new secret | Dropping them gains nothing, since the thief has them, and disks from before a rotation would be lost. |
| A wrap's generation | Four more bytes inside `wrapped` | A field could be dropped by any code that copies a wrap field by field, which would lose a key. Trying every key cannot tell "not yet known" from "damaged". |
| Old wraps | Rewritten under fresh shards, as a repair does | Sealing again under the same shards is cheaper, but logs, the twin's record and earlier wraps keep the old wrap. |
| A new file that is lost | An older copy and a node's config give the secret for another rotation. Whoever has that config has the secret anyway. | Having the cluster hand its keys to an administrator with an old file would give that file a power again. |
| Who finishes | The leader of cell 0 | A command that was killed would leave issuing stopped. |

The secret is spread in one change to the map and used only after a second. A change that only a lost site has logged can be made void, and this way a void change has sealed nothing.

## Cost

A cluster that has never rotated reads nothing more: a leader looks at one number every two seconds. A session ticket is 36 bytes longer, or 52 with a proof. Issuing and renewing look up the caller's record.
A node of this release does not take a session ticket of 0.7.0, nor the reverse, so during an upgrade some handshakes are full ones.
After a rotation each client's call costs a keyed hash or two, the map has about 100 bytes more for each node, and each leader reads its catalog once a day for wraps that were filed late.

These are the nodes' CPU seconds for a whole `bench night --scale 0.1 --nights 3 --no-cleanup --at-once 256`, with its check. There were 16 nodes on three cores of a busy machine, with their data in memory, and the builds ran in turn.

| Build | Runs |
| --- | --- |
| Before the change | 103, 109, 111 |
| With it, never rotated | 114, 113, 103 |
| With it, after a rotation | 121, 122, 110 |

The last row is 7% above the second in each round, and nothing was found that explains it. In a profile of night 3 at half that scale the totals were 5.18 and 5.20 s, and the new checks took 1.2% after a rotation.
Three pairs of first nights gave 10.3, 11.2 and 13.0 s without a rotation, and 11.6, 13.0 and 10.8 s after one. The benchmark's certificates all have proofs, so the kept list was not measured under load.

## Wrong guesses

- Having each node scrub its slots seemed to prove that the old shards were gone. A scrub compares nothing with the log while the file is whole, so there is a call of its own.
- Spending ticket keys when the new secret is spread is too early. A node that has yet to hear of it still gives the thief the new ones.
- The kept list seemed to be wherever the map is. Disks from before a rotation, under configs from after it, have the generation and no list, and locked out every machine. The leader now makes it again.
- Release 0.7.0 reads a file that has both secrets, and would write it back without the new one. Such a file now has a version that it refuses.
- The first test injected its faults in the order of the steps. The steps do not keep one: a cell destroys shards before anyone asks, and the second site may get a step by its poll.

## What is left

- One who has acted as a node could have written any record. A rotation trusts the registry, and lists what goes on.
- A thief who is inside can rotate first. Enrolled people go on, and `--from-node` takes the cluster back. It needs every node to answer, as any rotation does.
- Cases' old sealed paths stay in log files until those are compacted, as a closed case's do. Nothing has a cell rewrite its log and its state on demand.
- The old root can still sign a receipt. Nodes that signed true ones may be gone, so no list can tell them apart.
