# Z2: Dated folders that were saved on one day expired each other

Fixed in 0.8.0, from `upgrade finish` on. Released in 0.7.0 and earlier.

**Found by** a reviewer (a model), by reading.

**How it showed.** After a weekend, three days' folders were saved on Monday. Under `--daily 35`, the only backup of Sunday's expired.

**Cause.** A series ignores the date in a name, and periods went by the date of the commit.

**Fix.** A record has the day that its name gives, and a policy also counts it in that day's periods.

**Weighed.** The first design stored how many days the name lies before the commit. Its 0 meant both "today" and "no date", which differ in a policy's own zone, and a parked backup's date can be corrected. The day itself is stored instead.

Locking by name in every tier would have locked two backups a month, for seven years, for each job that names its dump after yesterday or runs in another zone. So a name gives a daily lock always, and a longer one only if its job has not run for six days.

**Tests.** The `TestZ2_` tests in `formats/policy` and `node/tests/expiry`. Two fail if names are not counted.
