# EX5: A copy that a redaction had emptied expired the real dumps

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** A case named a job's newest export. `case redact` left an empty copy, and the policy kept only that.

**Cause.** A copy has its original's marks, so it counted as the newest whole backup.

**Fix.** An emptied copy is no [witness](../expiry-by-witness.md), and gets no lock. The rules also keep and lock what they would without it. Any other copy is weighed against the backup before it, and replaces one only after a comparison.

**Cost.** A period may keep a whole backup beside a redacted one.

**Tests.** The `TestEX5_` tests in `node/tests/witness`, at levels 4 and 5, and in `formats/policy`.
