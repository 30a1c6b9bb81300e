# D37: A site with only its old configs was never found by a twin that had been replaced

Fixed. A node names the cluster's date as it dials, and one that is behind signs a certificate for that handshake.

**How it showed.** Three years after the first configs were written, east was replaced, and west came back on empty disks with no state folders. It never caught up.

**Cause.** West's nodes dated their working certificates by their configs, so east's refused them. A node learnt the date only by dialling another, and west knew none that still existed.

**Fix.** `pki.Dated` puts the date into the server name. Anyone can name one, so the node keeps neither it nor that certificate: the map, which the caller then hands over, moves its date.
Accepting expired certificates for the map alone was rejected, since every call would then have to check.

**Test.** `TestASiteWithOnlyItsFirstConfigsIsFoundByATwinThatWasReplacedYearsLater` in `access` fails without the fix.

**Cost.** The date is visible in each handshake between nodes. A caller that names a late one costs the node a signature.
