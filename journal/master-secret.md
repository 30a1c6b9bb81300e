# Changing the master secret: not built

## The problem

Whoever has a copy of `secrets.json` can make any credential and read stolen disks, for ever. The goal was a command after which the old file opens no key and makes no credential.
Reading the code showed that rewrapping the keys, which is the easy part, would not deliver that. A command that did only that would make people think a leak was dealt with, so nothing was built.

## What stands in the way

| Obstacle | Why | What would do |
| --- | --- | --- |
| The file also holds the root key | It signs nodes' certificates, and a node can ask its twin for any backup's key. Nodes also accept a client's certificate that the root has signed. | List each node's public key in the map, or change the root in every client's config. Receipts must still be checked by the old root. |
| A forged certificate looks like a renewed one | The registry has only the key that a credential was first issued for, and none for those from the secrets file. | Record the key at each renewal. Then accept the old issuer only for keys on record, until all have renewed. |
| A node cannot write its config | The packaged unit gets a read-only copy. A node that was away, or has old or empty disks, must still learn the new secret. | Keep it in the map, sealed to each node's own key. |
| A key that does not open counts as damaged | A node that starts on an old map would report good keys as damaged. | Give each wrapped key a generation, and answer "unavailable" for one that is not known yet. |
| Much else derives from the secret | Cases, holds on sources and S3 keys are sealed with it. Series, names' hashes and the index are keyed by it. | Reseal the first three. Keep the others' sub-keys, like the dedup secret, and say that they stay. |

`keys.Service.Rewrite` already wraps a key under fresh shards, so the rewrapping can use it. Parked and held-back backups need it too.

## An order of work

Record renewed keys first, a release ahead, since clients renew only twice a year. Then list the nodes' keys, then add the generations, and the command last.
