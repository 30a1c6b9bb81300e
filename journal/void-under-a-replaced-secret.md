# What is done under a replaced secret is void

## The problem

A node on an image from before a rotation does not know of it, and obeys whoever has the old secret. Its key is still admitted, so it then passes on all that it was told ([AR4](bugs/AR4-old-image-carries-a-change-past-a-rotation.md)). But histories also part honestly, and what one site takes in a cut must survive.

## The choice

Each copy of the map or the records is judged by the newest generation that its holder has heard of. It is void if that is below the generation in force.

The two numbers differ on purpose. A secret comes into force only after both sites have logged it, and most voters of each catalog cell have it. So a site that is cut off during a rotation has either heard of the secret, or has kept it from coming into force.

| Option, all only reasoned | Why not |
| --- | --- |
| Compare the generations in force | A cut just after the first site has brought the secret into force would void what the second takes alone. |
| Stamp each change with its generation | The thief writes the stamps. And a map cannot be taken apart by change. |
| Have the old node stop, and be wiped | A site that comes back on honest images would need an operator at each host. |
| Guard only the map | The tester's quota crossed as a record. So would the revocation of every administrator. |

Numbers alone are not enough, since the thief can rotate too. A node therefore opens the other map's secret with its own key, and compares the keys of the last generation that both claim. A log cannot do that, so the node checks before it proposes.

A node's version only rises. So the cluster's map takes a void one's place under a higher version, and with higher revisions, which spreads like any merge.

## A wrong guess

At first the void map added nothing, not even its holds, lest the thief decide what can be erased. But a hospital that has gone back to images of both sites has just such a map, and one late node then voided its holds and a whole cell ([TK1 and TK5](bugs/TK1-late-node-voided-a-hold-and-a-cell.md)). A wrong hold can be released, and a lost backup cannot be brought back. So voiding now drops only what could destroy or admit.

| Part of the void map | What becomes of it |
| --- | --- |
| Holds | They stand. Releases are void. |
| A policy that locks nothing, and shares no source with one of the cluster's | It is void, since it can only let backups expire. |
| Any other change to the policies | The policies that differ stay with their locks, and keep every backup until they are set again. |
| Nodes and cells that the cluster's map lacks | The two maps [are not merged](histories-that-cannot-merge.md). |
| The skew, the format level and how far a cell has joined | The higher counts. |
| Other settings, and the date | They are void. |

| Option, all only reasoned | Why not |
| --- | --- |
| Merge a map that a cell 0 has logged | The thief's copy has cells 0 too, and a map cannot prove where it was logged. |
| Add the void map's nodes | The new secret does not admit them, so their data would be out of reach all the same. And a thief could add a dead cell, which nobody can remove. |
| Undo the voiding | One fed node would expire backups again. |

## What remains

- A thief can place holds, have a policy lock backups, raise the skew or the level, and stop expiry until the policies are set again. With a changed program, he could leave a list of holds that does not open, which stops all removals.
- A record that only the nodes' copies still have, since both cells 0 have lost their data folders too, is dropped when a late node brings the rotation.
- A thief who has fed most of a cell 0, and not single nodes, has written its log. The log's map gives way, but its catalog and records are merged as any history's are.
- A fed disk that is started under a config from the new file passes for one that knows the secret. That is also how a cluster is recovered when only old disks are left, so it cannot be refused. A node that has nothing but such a config, and meets the fed node before any other, has the same effect.
- A node that has taken the thief's own rotation never serves again, and must be wiped.
- A changed program could give the fed node a version near the largest, which the cluster would then pass.
