# The wider simulation

The simulation put back whole sites only, once, and never put a disk forward again. So it passed on a release in which [one running node vouched for an old cell](bug-D2-running-node-vouched.md),
and [an abandoned history was let back in](bug-D3-abandoned-history.md). It now has [wider kinds of fault](../docs/simulation.md#wider-kinds-of-fault).

## Seeds that failed

| Seeds | Cause |
| --- | --- |
| `forward` 4, 20, 160 | A group's commit came back with old disks after the twin had decided its abort, and was taken for decided: [D1](bug-D1-decision-by-number.md), before its fix. |
| `forward` 72, 128, `turns` 259 | A goroutine that read the state of a node which had stopped was blocked for ever. Now that a process outlives a node, that would keep the old node's memory. It ends after 5 s. |
| `forward` 0 | The watcher's mistake. It let a twin on old disks lack the key of a commit that the home has yet to confirm, but not that of a redacted copy, which the home files only then. |
| `forward` 184 | The rig's mistake. It never restarted a node that had crashed just before the others were put back. |
