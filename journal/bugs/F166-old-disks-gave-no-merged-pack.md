# F166: A replaced site's disks gave back nothing that cleanup had merged

Fixed.

**Found by** a tester of the fixes for sites and disks (a model).

**How it showed.** West proved to have rot after east was replaced. The runbook's steps, which copied the old `shards` folders to the new nodes, mended none of 40 locked backups.

**Cause.** Each site merges packs by itself, and only its own directory says where a merged pack lies. V3's test had no merged pack.

**Fix.** The old nodes run with `--lend`. They start no log and no job, take up no map, and refuse every call but reads of chunks. Each tells the survivor where it is, and the search for missing chunks asks it (`packs/loans.go`). A node that hears of its replacement keeps the last map that listed it, since its config may not name its cellmates.

**Options that were dropped.** Copying the old directory to the new nodes would bring old records near a serving cell, and fails if that has fewer nodes. Keeping all replaced nodes in the map would not help a site that was replaced below level 3.

**Cost.** A flag and two calls. Lenders need their old addresses.

**Test.** `TestR8_ReplacedNodesLendChunksOfMergedPacksAndNothingElse`. The tester's script follows the old steps, so it was run with `--lend` in their place.
