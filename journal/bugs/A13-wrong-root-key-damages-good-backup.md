# A13: A wrong key for a root got a sound backup marked damaged

Fixed. A slot without a name counts as spoilt only if a tree's own pointer fails to open it.

**Who found it.** The review of 0.4.0.

## How it showed

A faulty client listed its parent's root as a file's chunk, under a wrong key. `check --read-data` then logged that root as spoilt at both sites, and marked the sound parent damaged.

## Cause

Mending tells wrong bytes from a wrong key by the chunk's ID in the pack. A root is stored with none, and any key that failed on it was believed.

## Fix

A commit opens each node of its tree, so those keys are proven. `check` mends nodes through `MendNodes`, which keeps the old rule. For a file's chunk, a slot without a name is
disputed, and only the backups whose keys fail on it are named.

## Test

`TestAWrongKeyForTheParentsRootDamagesThatBackupAlone`. The fix costs nothing.

**Attacked.** By reading only. It held.
