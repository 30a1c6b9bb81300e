# L33: A change to a case that was lost with its disks acted when they returned

Fixed. An opening or a closing is tentative until the first site knows that the second has it, and disks that return take back one that is void.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** It is [L30](L30-lost-map-change-returns.md) for cases. East logged a change as the link failed, and the client exited 6. East ran on empty disks, and later got its own again.

- The lost change was an opening. Meanwhile the reference was opened again with other paths. East then had the lost case and west the acknowledged one, and `case close` succeeded while a backup held the acknowledged paths.
- The lost change was a closing. Meanwhile a new backup held the paths, and `case close` was refused. The case was then closed at both sites, and its paths were forgotten.

**Cause.** The first opening that a site had stayed, and a closed case stayed closed. Returning disks also forwarded what their outbox had.

**Fix.** The step that voids a lost map voids the deposits of cases too, and both sites keep the record. The first site marks an opening or a closing with its deposit's key, and keeps a closed case's paths while the mark stands.
The second site's answer clears the mark before the client hears of it. A marked change whose key is void is taken back with its part of the outbox, and neither site accepts it.

**Tests.** `TestR18_ALostOpeningDoesNotReturnInPlaceOfAnAcknowledgedCase`, `TestR18_ALostClosingDoesNotReturnAndEndACaseThatHasFilesAgain`, and those of L30.

**Cost.** One more entry of the first site's log before an opening or a closing is acknowledged. After a closing that exits 6, that site keeps the sealed paths until the other is back.
