# The wider simulation

The simulation put back whole sites only, once, and never put a disk forward again. So it passed on a release in which [one running node vouched for an old cell](bug-D2-running-node-vouched.md),
and [an abandoned history was let back in](bug-D3-abandoned-history.md). It now has [wider kinds of fault](../docs/simulation.md#wider-kinds-of-fault).

On the code before those fixes, 170 seeds of `some` broke a promise 17 times. In most a node never rejoined (D3). In seed 71 a cell with a paused node never compared itself, and lacked a committed backup (D2).

## Seeds that failed

| Seeds | Cause |
| --- | --- |
| `forward` 4, 20, 160 | A group's commit came back with old disks after the twin had decided its abort, and was taken for decided: [D1](bug-D1-decision-by-number.md), before its fix. |
| `forward` 72, 128, `turns` 259 | A goroutine that read the state of a node which had stopped was blocked for ever. Now that a process outlives a node, that would keep the old node's memory. It ends after 5 s. |
| `forward` 0 | The watcher's mistake. It let a twin on old disks lack the key of a commit that the home has yet to confirm, but not that of a redacted copy, which the home files only then. |
| `forward` 184 | The rig's mistake. It never restarted a node that had crashed just before the others were put back. |
| `forward` 0, again | [D26](bug-D26-redacted-copy-key-at-one-site.md). |
| `forward` 182, 1088 | The rig's mistake. A node had started just before the others were put back, and a late proof from the earlier era undid the newer, so it never counted as rejoined. |
| `keys` 241, `forward` 20, and ten from 2008 to 2351 | The twin had begun to list an undecided commit as `unconfirmed`, and the checker's model did not yet allow that. |
| `replace` 2264, `turns` 2378 | A hold on a source took effect, its cell lost its log, and the client's repeat was refused for its own hold. That was fixed with the tickets. |
| `reshape` 291 | It ran into the limit on real time. Another seed and a script stood still for the same 110 s, so the machine had most likely stalled. |

## On real processes

`bench history` now forks logs too. After most of a cell's disks had gone back while the log survived on the rest, the cluster three times took 100 s or more to
become healthy, against a few seconds otherwise. Requests were served meanwhile. In the run that was watched, some nodes stayed at "comparing its shards with the pack directory", and then
failed on a pack with "too few of its nodes answer". The cause is not known.
