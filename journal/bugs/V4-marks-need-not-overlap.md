# V4: A cell could start without a lock that only its silent nodes had marked

Fixed.

**Found by** a reader of the code, and shown by a tester of the core (both models).

**How it showed.** Five of twelve nodes were down while a lock was confirmed. Only those five started later, on old data folders, with the twin down. `list` exited 0 and showed no lock.

**Cause.** A change needed four marks and a start needed three answers, whatever the size of the cell. A missing or rotten mark read as zero and counted as an answer.

**Fix.** `rebuild/witnesses.go` derives both counts from the size. Half of the nodes must take a mark, and a cell that starts needs fewer than half to be silent or without one. It also serves once all have answered, or on `site accept-old`. The marks of either site will do when both start together.

`--force-from-survivors` counts as such a word too, for that start. It is in the node's log and not in the audit trail. The first fix forgot it, so four forced voters no longer served (`TestR8_ALostSiteIsReplacedAndShutOut`). Below format level 3 it counts only on the node that leads.

**What was rejected.** Counting the nodes of the map would have stopped backups in a cell that has eight new nodes which do not run yet, and one old one down. Writers therefore count the nodes that the log has heard from. A reader may have an old log, so it must satisfy both counts.

**Cost.** A lone site that restarts needs five of eight nodes, or seven of twelve, where four voters were enough. Reading every backup takes six, or ten, anyway. A lone site that has lost its state folders and also a node needs `site accept-old`. Nodes that were added and never ran count as silent. No call or round was added.

**What is left.** Below format level 3 a twin does not say that its marks are too few, so two sites that start together go by the old rule. A cell whose log and marks show no backup at all counts missing marks, so that it can be founded with a node down.

**Tests.** `tests/marks/overlap_test.go`, and `TestR16_ThoseWhoShowAMarkIncludeOneWhoTookIt`.
