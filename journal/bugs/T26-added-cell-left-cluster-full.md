# T26: After `cell add`, a full cluster still refused backups

Fixed. A pack that meets a full cell is sent again to one that has room.

**Who found it.** A tester of the operator's tools, and as S41 a tester of the core.

**How it showed.** A full cluster got an empty cell, as `status` advised. Every large backup and half of the small ones still exited 5, and `status` said `impaired`.

**Cause.** A node fell back on its own cell even if that was full, and one refused pack failed its backup. `status` took any full cell for a full cluster.

**Fix.** A node remembers a full cell for 30 seconds, and picks any other. While one may have room the refusal is "busy", which clients repeat. `status` is `degraded` and writable if some cell has room at both sites.

**Limits.** `healthy` still means that no cell is full, and nothing moves between cells. So `cell add --wait` passes only once the old cell has room.

**Test.** `TestAFullClusterTakesBackupsOnceACellIsAdded`, with one catalog cell and with two. Both fail without the fix.

**Cost.** Each node tries a full cell again twice a minute, and that pack is sent twice. If many cells are all full, a backup may try for its minute before it exits 5.
