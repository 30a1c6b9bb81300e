# N16a: Backups that a site had lost the shards of were listed as `committed`

Fixed. A listing shows a backup as `copying` if the site has lost too many shards to restore it.

**How it showed.** In seed 6105 of [the recorded check](../recorded-check.md), five disks of a cell went back, their own returned within 6 s, and the other site was killed. Seven `committed` rows exited 5. Seeds 6009, 6011 and 7013 had shown the same. Nothing was lost, since the other site had them. But an operator who picks a `committed` backup on outage day must be able to restore it.

**Cause.** `copying` went by the log alone: it was set only on records that had been copied from the twin. Shards can go while the log stays whole. Tests showed three ways:

| Way | What the site lacks |
| --- | --- |
| Five disks go back, and the other three keep the log | Keys and packs of all backups since the copy. |
| Their own disks then return | Repair has meanwhile given each such key a new secret, of which at least three shards went with the wrong disks. The right ones have only the old secret's. So a fault of 6 s can hit any backup since the copy. |
| A cell that holds only packs is emptied | Chunks of backups whose records, in another cell, were never copied. |

The record of seed 6105 was not kept, so which of the first two it met is not known.

**Fix.** Two steps, in `node/shortage`. Each cell says whether it is short: some node lacks shards or has yet to look, and more than two do or are silent. A node keeps those answers for a second.
Only for a short cell are the listed backups' chunks and keys looked for, in the way that a commit does (R19).

| Weighed | Why not |
| --- | --- |
| Call every row `copying` while a cell is short | One dead pack would hide for good which backups a lone site can restore. |
| Look for every row's chunks, always | A full listing would cost as much as marking for cleanup. |
| Look only when the answer is given alone | A node takes 4 s to miss its twin, and `--site` reads one site even while both are up. |
| Log the cell as an unfinished copy | The leader learns of it only after the nodes' audits, and the first listing comes sooner. |

**What is left.** Nodes that are only down change no row: their shards are not lost. A listing may be a second old in this. Rot is found only by reading.

**Tests.** `TestR8_ABackupThatFiveOldDisksLackIsListedAsCopying`, `TestR8_ABackupWhoseKeyWasRepairedOntoTheWrongDisksIsListedAsCopying` and `TestR8_ABackupWhoseChunksAnotherCellHasLostIsListedAsCopying` fail without the fix. Each requires that a row is `copying` exactly if its restore fails.

**Cost.** A node that answers listings makes one call a second to each cell of its site, and that cell one to each of its nodes. A cell that hangs delays a listing by 0.5 s at most. While a cell is short, a page takes up to 5 s more, and rows that were not checked by then say `copying`.
