# L57: A config without the map's lineage stopped `policy list` and `quota list` at a lone site

Fixed. Where a config holds a copy of the map that the site has sent, the client goes by the site's.

**Who found it.** A tester of the fix of [L47](L47-old-images-hide-a-sources-hold.md), which had caused it. It was in no release.

**How it showed.** West is lost, and east restarts on its own disks. A client whose config was enrolled by 0.4.0, or had passed through `jq`, got exit 5, "west is behind the other site", for as long as the outage lasted.

**Cause.** At an equal version the client kept the config's map, and looked there for the changes that the site named. 0.4.0 drops the lineage, and `jq` rounds its numbers.

**Fix.** A known map of the same version is a copy if it has no lineage, or if its random number is the same after rounding. The two listings then use the site's map. The client's other uses keep the config's, whose addresses an operator may have corrected.

**Test.** `TestR16_ALoneSiteListsPoliciesWhateverAConfigHasKeptOfTheLineage` fails without the fix. It also shows that another history's map of that version still gives exit 5.

**Cost.** None.
