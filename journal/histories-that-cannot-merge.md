# Histories that cannot be merged

## The problem

Both sites can go back to images of whole machines and serve, and newer machines can then return. The two maps were always merged. But a map has room for one line of master secrets, and for one node under each ID, so the merge chose. A tester lost locked backups to each choice ([NO1](bugs/NO1-two-histories-two-secrets.md), [NO2](bugs/NO2-merge-dropped-live-nodes.md)).

## The choice

Such a merge is refused, by every node and before any log sees it (`settings/rift.go`). A cell takes the twin's map before its records, so the catalogs stay apart too.

A history has all its backups at both sites. So it is enough that each map keeps its nodes at the site of the node that holds it. Two maps that meet within one site must keep all their nodes, since nothing says where else each is in use. Nodes that an operator gave up with their site or their cell 0 do not count, or they would never hear that they are retired.

| Option | Why not |
| --- | --- |
| Keep both secrets, and try each on a wrap. Only reasoned. | One of them must then judge clients. An honest second history looks just like a thief's rotation in a stolen copy ([AR4](bugs/AR4-old-image-carries-a-change-past-a-rotation.md)), so his could win. |
| Keep both sets of nodes, and drain the loser's. Only reasoned. | One ID stands for two nodes, in certificates, logs, stripes and key records. Random IDs would end the rule that an unlisted ID below the next is retired, on which shutting nodes out rests. |
| Refuse whenever either map would lose a node. Only reasoned. | It would refuse the tester's control, where only the returning site has new nodes, and which merges without loss. |
| Allow two nodes of a cell to go. Only reasoned. | The map does not say whether the cell's other disks are sound. The operator can see that, and has `--merge-histories`. |
| Each node guards only its own cell. Only reasoned. | Another cell would merge first. Its map then covers both, and looks like any newer one. |

## Wrong guesses

- A check of merges seemed enough. But if the live history has not changed its map, the abandoned one's is simply newer, and is taken up with no merge. A test with that one difference still lost 9 packs and 6 keys. Only the date would have parted the maps, after a day. So a start of cell 0 at both sites at once now adds a step to the map (`rebuild/fork.go`). It first takes up what the other cells have, since they may not have gone back.
- Two cells that refuse each other seemed idle. Each try woke the other at once, and a test of 11 s took over 80. They now pause, as two cells on old disks do.
- I took each site to run on one history's machines. In a mix, a node of one site merged with a node of the other, and dropped nodes that were running there. A node now first calls each one that a merge would drop, and refuses if any answers. That costs up to a second, and only when two histories meet.

## What remains

- The operator must choose, and backups stop until then. With two secrets the only way to keep both histories' backups is to restore and save them again, which loses their dates.
- The step is made once all cells of the site have answered, a moment after the first backups can commit. Below level 5 it is not made.
- A merge can still drop nodes that are down while both sites run on a mix of both histories' machines.
- It also does so if the abandoned history had replaced the live site or its cell 0 as lost. A site that was rightly replaced can have just such a map, and must hear that it is retired, or it would serve erased backups for ever. `TestKnownBug_NO2_` shows that.
- If only the cells 0 went back, and changed the map while a newer cell was down, that cell's map can be refused for nodes that are long gone. `--merge-histories` ends that.
