# MA9: A Windows restore syncs no names, its agent keeps its time zone, and no alert named two clusters

The alert is fixed in 0.9.0, and the timer's `--lock` with [MA6](MA6-backups-stopped-in-silence.md). The two parts about Windows are open, and no fix has been tried.

**Found by** a tester of the design (a model), by reading.

**The alert.** `status` told of a second cluster, but Prometheus had only the general warning of a node's problem, after 30 minutes. Now `lockvault_node_rival` raises the critical `TwoClusters`. `TestMA9_ASecondClusterHasAMetric` and `TestAlertRules` test it.

**Names.** On Windows a restore syncs each file and no folder, and Go's `os.Rename` omits `MOVEFILE_WRITE_THROUGH`. So a power cut just after exit 0 can undo its last renames.

**The zone.** `machineZone` reads `/etc/localtime`, and otherwise keeps the zone in which the agent started. On Windows that path is `C:\etc\localtime`, which an ordinary user can usually make, and so move the jobs' windows.

Neither has a test. Wine has no power to cut, and takes its zone from Linux.
