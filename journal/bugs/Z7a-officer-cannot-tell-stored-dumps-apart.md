# Z7a: Before `upgrade finish`, an officer's `latest` takes two dumps of one name for one job

Open until `upgrade finish`. 0.7.0 has it at all times.

**Found by** a tester (a model), on a cluster that 0.7.0 had filled.

**How it shows.** Two jobs of one source both save `dump.sql`. A credential with only the compliance role runs `hold latest --source db`. It holds the newest backup, prints its ID and exits 0, where it should exit 2 and name both jobs. `lock`, `erase` and `redact` choose in the same way. Jobs with other paths, names or exclusions are told apart.

**Cause.** Below format level 4 a job's name is only a label in the sealed manifest, which an officer may not read. The two jobs' records are alike. It ends for each source once the nodes have [given its stored dumps their jobs](../jobs-of-stored-dumps.md), which begins at `upgrade finish`.

| Option | Why not yet |
| --- | --- |
| Refuse an officer's `latest` for any line of single files whose job is not recorded | It would also refuse every source with one dump, until the upgrade is finished. |
| Let an officer read the label `job` | It needs a new call, and nodes of 0.7.0 would still not answer it. |

**Meanwhile.** Give an ID, or hold the whole source with `hold --source`.

**Test.** `TestKnownBug_Z7a_BeforeTheUpgradeAnOfficerTakesTwoDumpsOfOneNameForOneJob`.
