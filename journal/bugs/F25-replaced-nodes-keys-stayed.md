# F25: Key shards of replaced nodes stayed on hosts in service

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** After `cell replace` with two surviving hosts, their `key_dir` kept four shards of about a sixth of the keys that were erased later.

**Cause.** Each node has its own folder there, and nothing looked at the folder of a node that had left the map.

**Fix.** Once its cell has met its twin, and after each change of the map, a node overwrites and removes the slot files of all such folders of its cluster (`node/stalekeys.go`). A failure is a problem in `status`. Folders of listed nodes, of newer maps and of other clusters are left alone.

**Cost.** One listing of the folder for each new map. A host that runs no node any more must still be wiped by hand.

**Test.** `TestR15_NodesWipeTheKeysThatAReplacedNodeLeftOnTheirHost`.
