# D75: A case's entry came ahead of the case, and passed the marks

Fixed. A log that has a case's entry and only its deposit makes the change before it serves, and is no witness until then.

**Who found it.** A developer, while checking the proof of [D70](D70-half-rebuilt-twin-opens-a-site.md)'s fix.

**How it showed.** West's disks are copied just after east's trail has brought the opening of a case, and before the case itself has come. Both sites later have the case, and mark it.
West then starts alone on those disks, and its first answer lists no case. Or east starts on older disks, hears two of those nodes, and serves without the case for as long as west has no leader.

**Cause.** The second site takes a deposit first, and makes the change from that two seconds after its entry has come. Meanwhile the entry counted for the marks, and a node without a leader passed on neither case nor deposit.

**Fix.** A cell makes such changes before it serves alone. Until then its outline calls none of the first site's trail backed.

**Test.** `TestR16_AnEntryThatCameAheadOfItsCaseHidesNoCase` in `marks` fails at each site without the fix.

**Cost.** A first site that is behind its marks cannot catch up from such nodes until they have a leader.
