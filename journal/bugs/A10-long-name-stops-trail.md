# A10: One long name stopped a site's trail being copied

Fixed. The name to revoke is checked, and every text of an event is cut at 64 KiB.

**Who found it.** The review of 0.4.0.

## How it showed

Revoking a name of almost 1 MiB made an entry that no command could carry to the twin. It and all later ones stayed uncopied.

## Cause

The name went into the trail unchecked.

## Fix

`revoke` checks it like any name. `Event.Clip` bounds all events that services propose. A trail that 0.4.0 has stopped in this way stays so, and `audit verify` counts what is uncopied.

## Test

`TestALongNameDoesNotStopTheTrailBeingCopied` in `node`.

## Cost

None.

**Attacked.** The cut itself could hide names: see [A7](A7-bulk-credentials-unnamed.md). The longest entry fits in the command that copies it.
