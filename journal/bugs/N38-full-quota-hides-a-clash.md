# N38: A full quota hides a clash under `--once`

Open. A source that is over its quota may still send a sixteenth of it, and names are compared at the commit. So other bytes under a stored name are refused for the quota (exit 5) if more than that is new, and as a clash (exit 3) only otherwise. Nothing is saved either way.

`TestR22_AFullQuotaChangesNoVerdict` showed it by chance: its one new chunk has 2 to 12 KiB, by the cluster's secret, against an allowance of 6.25 KiB.
Its quotas were then made ten times as large, which a second reader judged to be a loosening. `TestKnownBug_N38_AFullQuotaHidesALargeClash` keeps the old quota, and always passes the allowance.
No fix has been tried.
