# L66: A lock in the abandoned history skipped the check of a restarted site's listing

Fixed. The listing is checked against any twin that serves, whatever protections that lacks.

**Who found it.** A tester of the fix of [L61](L61-abandoned-images-outcount-latest.md).

**How it showed.** L61's steps, with one lock in the abandoned history. Whenever east was asked first, `list` and `latest` gave the abandoned backups without the confirmed one, with exit 0.

**Cause.** A twin that lacks one of a site's protections may not answer in its place, and so did not count as serving. The check went by the same flag.

**Fix.** The check has a flag of its own. Such a twin's listing can refuse the other, and still never replaces it.

**Test.** The case "a backup, beside an abandoned hold" of `TestR16_ImagesOfAnAbandonedHistoryOutcountNoBackupAndNoErasure`, which fails without the fix.

**Cost.** L61's second fetch, in one more state. No format or call changes.
