# T7: A rehearsal at one site ended the other's alert

Fixed. A result is kept only by the site that was read.

**Who found it.** The review of 0.4.0.

**How it showed.** East had failed a rehearsal. One without `--site` read west, passed, and set east's `lockvault_rehearsal_met` to 1.

**Cause.** Without `--site` the result was sent to both sites.

**Fix.** It goes to the one that was read.

**Test.** `TestARehearsalCountsOnlyForTheSiteThatItRead` (`e2e/backups`), which fails without the fix.

**Cost.** While a site is down, `status` shows the other's last rehearsal.

**Attacked.** After a pass at one site, the other's alert stood while `status` and the dashboard showed only the pass. They now warn of the failure, and the alert names its site. The same test checks the warning.
