# TR1: A case closed over a folder with the same number

Fixed in 0.9.0. Released in 0.8.0, and left by the fix of CH3.

**Found by** a tester (a model), with `case-closes-over-a-folder-with-the-same-number`.

**How it showed.** A case on `patients/4471/scan.pdf` closed while `patients/4471-old/scan.pdf` restored.

**Cause.** The rule compared the lengths of the folders' numbers, and never the numbers.

**Fix.** Folders that share numbers with the case's are a group of their own, with its own limit of 64 (`cases/neighbours.go`).
With no limit, `ward101-4471` would make lookalikes of the whole ward. Counted with the other neighbours, the twin would be lost among them.

**Cost.** Where up to 64 folders share a number, as in a small ward, each needs a ruling.

**Tests.** `TestTR1_*` in `internal/node/tests/findings`.
