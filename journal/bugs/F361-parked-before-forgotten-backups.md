# F361: A backup that was parked on old disks went before older ones

Fixed. Like all placing of parked backups, it needs format level 3.

**Found by** a tester of the core (a model).

**How it showed.** East went back to machine images, or to old disks with `site accept-old`, while west was down, and parked a backup. Once the cluster was healthy, that was listed before an older backup of its source which east had forgotten, and `latest` gave the older data.

**Cause.** A backup with the same home that the site did not have at the parking was taken to have been made since. It may also have been copied back from the twin.

**Fix.** A record that the site has copied from its twin is ordered by date, as the other site's backups are (`cameAfter` in `catalog/order.go`).

**What is left.** No log saw both backups being made, so only clocks can order them. If those were wrong by more than the time between the two, the order may be too.

**Cost.** None.

**Test.** `TestR24_ABackupThatIsParkedOnOldDisksFollowsThoseThatItsSiteForgot`.
