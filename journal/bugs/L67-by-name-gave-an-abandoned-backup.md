# L67: `latest` by a stream's name gave an abandoned backup

Fixed. A search by name is checked against the twin's as a listing is.

**Who found it.** A tester of the fix of [L61](L61-abandoned-images-outcount-latest.md).

**How it showed.** After L61's steps, `cat latest NAME --by-name` printed the abandoned backup with exit 0, where plain `cat latest` exited 5.

**Cause.** That search is a call of its own, and the check knew only listings.

**Fix.** The check takes both calls that choose backups.

**Tests.** `TestR16_ImagesOfAnAbandonedHistoryOutcountNoBackupAndNoErasure` also asks by name, and fails without the fix. So that no outage refuses it, `TestR16_SitesThatRestartApartInTheMiddleOfAChangeBothList` does too.

**Cost.** While both sites have restarted and the link is cut, a client that reaches both searches at each. No format or call changes.
