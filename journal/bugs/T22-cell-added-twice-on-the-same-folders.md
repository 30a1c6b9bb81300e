# T22: `cell add` with read-only secrets could be repeated on the same folders

Fixed. New nodes' folders are noted in the secrets before the cluster changes, and a host with a node that they do not know takes no new one.

**How it showed.** Found by a tester of the operator's tools. With `secrets.json` on read-only media, `cell add` made the cell and exited 1. The repeat made a second on the same 16 folders, which could neither start nor be removed.

**Cause.** [D21](D21-folders-taken-over.md)'s test of overlap goes by the notes in the secrets. They were saved after the change, and a node without one overlapped nothing. Exit 6, a kill, or an older copy of the secrets left the same gap.

**Fix.** The notes are saved first, and taken back if the change is refused. A node without a note refuses every folder on its host.

**Test.** `TestAnInstalledClusterReplacesASiteAndGrows` in `e2e/sites` tries secrets that cannot be written, and an older copy.

**Cost.** With an older copy, or secrets from 0.1.0, each unknown node on a host must be noted with `node config` before that host gets another.
