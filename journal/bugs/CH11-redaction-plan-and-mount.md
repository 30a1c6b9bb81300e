# CH11: A redaction gave a false reason, a plan refused a limited credential, and a mount outlasts a revocation

The first two are fixed in 0.9.0. The third is open.

**Found by** the testers of the record and of the leads (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A redaction that met the commit of a parked backup exited 1, with "its replacement is gone". | It makes no copy of a parked backup, and was then judged as that of a committed one. | It starts again, and makes the copy. |
| A `restore` credential for `web1` exited 8 on a plan's `web*`. | Only a source's own credential narrowed the plan. | Any credential for one source does. One for `web-a*` must still give `--only` if the plan's pattern is wider. |
| A mount gives bytes that it had fetched for a second or two after a revocation. | A revocation does not wait for leases, as an erasure does. | None has been tried. The machine has those bytes already, and is refused all others. |

**Tests.** `TestCH11_*` in `internal/node/tests/unparking` and `findings`, and `TestKnownBug_CH11_*` in `revocations`.
