# T35: With one cell full and the other down, a backup waited for minutes

Fixed. The backup exits 5 as after any outage, and names the cell that is down.

**Who found it.** A tester of the fix of [T26](T26-added-cell-left-cluster-full.md), which had caused it.

**How it showed.** Cell 0 was full, and cell 1 lost five of eight nodes at one site. A backup exited 5 after 160 s or more, where it had taken 10 s, and blamed only the full cell.

**Cause.** The full cell's refusal became "busy", since another cell might have room. The client then started afresh for up to five minutes, because its own cell had enough nodes running.

**Fix.** Before a node says "busy" it asks whether the other cell's nodes are running, and if not says "unavailable" and names it (`packs/store.go`).
A node whose cell has lately been full tells a client that enough nodes are running only if that is also true of a cell that may have room (`rebuild/count.go`). The case now ends after 17 s.

**What would not do.** Refusing as "full" at once. A long backup would then no longer outwait a short outage of the cell with room.

**Test.** `TestABackupEndsSoonIfTheOnlyCellWithRoomIsDown`, which fails without the fix.

**Cost.** A pack that meets a full cell causes one small call to each node of another cell, and waits up to 1.5 s for them.
