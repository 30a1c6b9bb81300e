# A9: A backup's files could be read with no audit entry

Fixed. A read of chunks is recorded once for each credential, backup and site, unless its restore has been.

**Who found it.** The review of 0.4.0.

## How it showed

A program took a backup's root from Hello, and fetched its tree and files without opening it.

## Cause

Only Open was recorded.

## Fix

Open's entry uses up a nonce made of the credential and the backup. A Read that finds it unused records `read` under it first. That covers reads of an upload's parent too.

## Test

`TestABackupsFilesCannotBeReadWithoutAnEntryInTheTrail` in `node`.

## Cost

A backup that has lost its cache, and a restore that moves to the other site, each add an entry. `TestOneFindIsOneEntryInTheTrail` now expects those of its backups.

## What was rejected

Recording only reads beyond the tree's nodes: a gateway would have to walk the whole tree to tell them apart, and listing a backup counts as a restore anyway.

**Attacked.** By reading: reads under an open upload, at the other site and with no refs are each recorded. It held.
