# T27: `accept-old` exited 0 and left a cell closed that the client's config lacked

Fixed. A cell sends its map with its reply if the client's is older, and the client gives the word to the cells that it learns of.

**Who found it.** A tester of the operator's tools.

**How it showed.** A second cell had come by `cell add`. East went back to old disks, west was lost, and the administrator had no cache. `site accept-old east` said that east served again, and counted six of ten forgotten changes. `list` exited 5 until the command was repeated.

**Cause.** A site that serves nothing gives no map, so the word went only to the cells in the config.

**Fix.** The first call of [L51](L51-late-accept-old.md) brings the map.

**Test.** `TestR16_AcceptOldReachesACellThatTheClientsConfigLacks` fails without the fix.

**Cost.** Two more fields. A node of an earlier release sends no map.
