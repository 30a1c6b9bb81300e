# LC1: One shrunk job stopped the thinning of its whole source

Fixed in 0.9.0. Released in 0.8.0.

**Found by** [the model of the last copy](../last-copy-model.md), and repeated on the unchanged programs.

**How it showed.** Two jobs took turns, and one shrank for good. Every later backup of both stayed for 30 days: 22 of 22, against 2 without the shrinking.

**Cause.** Each shrunk backup spared whatever the source had saved before it, and stayed to show why.

**Fix.** Only a job's first shrunk backup in a row does that (`spareUnshrunk`). Records that do not say their job are treated as before.

**Cost.** None is known. The job's own last full-sized backup, and the others' last before the loss, stay as they did.

**Tests.** `TestLC1_…` in `formats/policy` and `node/tests/lastcopy`.

**A later tester** found that this fix let a job's last whole dump expire when that job shrank a second time, since both dumps had the mark. A shrunk backup now keeps its 30 days if its job's next one is under half its size.
