# O1: a delete passed a put that was pending

No release had this fault.

## What happened

The test that races clients on one key failed in one of six repeats, after it had passed several single runs. It kept no history, so the cause was found by reading and then scripted:
a put with `If-Match` and a delete both succeeded, and the key remained. No order of the two gives that.

## Why

A delete first lists a name's versions, and gets a digest of the name's rows as its guard. A home leaves out its own commit until it has settled it, but the digest covered that row.
If the twin had decided the commit already, both logs had the same rows as the digest. So the erasure passed a version that its caller had never seen.

## The fix

A search that meets a pending version of the name gives a guard that nothing matches. The erasure is refused, and the delete looks again.
Failing the search would have done too, but a key that is written all the time could then never be deleted.

`TestR25_ADeleteDoesNotPassAConditionalPut` fails without the fix, and the race now prints the steps around a failure.
Without the fix 2 of 21 further races failed, both with a delete passing a conditional put. With it, none of 41 did.

**Cost.** It was not measured.
