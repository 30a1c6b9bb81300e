# S11: One upload that never took a checkpoint stopped cleanup

Fixed. `status` names its source, and the cluster ends it after twelve upload timeouts.

**Who found it.** The review of 0.4.0.

## How it showed
A faulty client renewed an upload and ignored the request for a checkpoint. `gc --wait` never returned, at either site, and nothing said whom to revoke.

## Cause
Any renewal kept an upload open, and a cycle waits for every upload of an older epoch.

## Fix
The home's leader notes which uploads either site's cleanup is waiting for, and aborts one that has not moved on in twelve timeouts. The wait starts afresh
whenever the twin does not answer, since no checkpoint is possible then. A redaction's copy takes none, and is exempt. A cell that has waited two timeouts names the source in a warning.

One timeout was rejected: an honest client takes its checkpoint only after the calls under way, and a large commit can be one of them.

## Test
`TestR12_AnUploadThatNeverCheckpointsIsNamedAndEnded` in `internal/node/tests`, which fails without the fix.

## Cost
While uploads are open, one call to the twin every 30 seconds, or every upload timeout if that is shorter. A new leader counts from nothing.
A single call of a backup that takes over an hour, by default, can now end that backup.

**Attacked.** Read against a twin that is away, a new leader and a redaction's copy. Nothing was found.
