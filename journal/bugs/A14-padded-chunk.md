# A14: A padded chunk spent other sources' quotas

Fixed. A gateway refuses a chunk that is larger than sealing can make it.

**Who found it.** The review of 0.4.0.

## How it showed

A client stored 200 bytes as 4 MB, with a skippable zstd frame. Another source's backup of those 200 bytes was refused as over its quota of 1 MiB.

## Cause and fix

Rule R1 checked only the plain bytes. The gateway now also requires the sealed size to be at most the plain size and `chunk.Overhead`, which every release's
client keeps to. Chunks that were stored padded stay as they are, and restore. A check of a Put now also stops once its caller has gone.

## Test

`TestR1_APaddedChunkDoesNotUseUpAnotherSourcesQuota`. The fix costs nothing.

**Attacked.** By reading: a Put, a Save and a commit's root all pass the one check, and drafts are sealed by the gateway. It held.
