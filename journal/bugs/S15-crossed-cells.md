# S15: With different cells down at each site, a restore failed

Fixed. A gateway reads such chunks from the other site.

**Who found it.** The review of 0.4.0.

## How it showed
Cell 0 was down at east, and cell 1 at west. `status` said that every backup could be restored. One with packs in both cells exited 5.

## Cause
The backup could be opened only at west, and a gateway read only from its own site.

## Fix
If a read from any cell fails, and the gateway's twin cannot open the backup's key, it reads from that cell's twin. The client allows this unless it is
tied to a site. Where the twin can open it the client changes sites itself, which keeps the chunks off the link.

That read is a call of its own, which passes between cells that have restarted without their twins (R16). A ref's bytes never change, and the client verifies them.

## Tests
`TestABackupRestoresWithDifferentCellsDownAtEachSite`, `TestABackupRestoresFromDifferentCellsThatRestartAtEachSite` and `TestABackupRestoresWithItsKeyAtOneSiteAndItsChunksAtTheOther`. All fail without the fix.

**Attacked.** The first fix failed once a surviving cell had restarted, and where the twin had a leader but could not give the key.

## Cost
A new call between nodes, `packs.lend`, and a new field in a read's request. Clients of 0.4.0 do not set it, and behave as before.
