# Z7a: Before `upgrade finish`, an officer's `latest` takes two dumps of one name for one job

Fixed in 0.8.0. 0.7.0 has it at all times.

**Found by** a tester (a model), on a cluster that 0.7.0 had filled.

**How it shows.** Two jobs of one source both save `dump.sql`. A credential with only the compliance role runs `hold latest --source db`. It holds the newest backup, prints its ID and exits 0, where it should exit 2 and name both jobs. `lock`, `erase` and `redact` choose in the same way. Jobs with other paths, names or exclusions are told apart.

**Cause.** Below format level 4 a job's name is only a label in the sealed manifest, which an officer may not read. The two jobs' records are alike. It ends for each source once the nodes have [given its stored dumps their jobs](../jobs-of-stored-dumps.md), which begins at `upgrade finish`.

**Fix.** Such a command exits 2 and prints the IDs, if the chosen line has several recent backups and the job of one of its single files can be had neither from the record nor from the label. That also holds for a reader whose keys are out of reach.

**Cost.** Until the upgrade is finished, an officer must give an ID for a source with only one dump too. Letting an officer read the label would need a new call, which nodes of 0.7.0 would not answer.

**Test.** `TestZ7a_AnOfficerIsAskedForAnIDUntilDumpsHaveTheirJobs`.
