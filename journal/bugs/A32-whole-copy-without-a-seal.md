# A32: A copy of the trail stayed without a seal, and later failed `audit verify`

Fixed. A cell that compares itself with its twin fetches a seal if its copy has none on its end.

**How it showed.** Found by a tester of [A17](A17-rewritten-trail-adopted.md)'s fix, which caused it. After an upgrade, west went back to its disks from before it. East was then rebuilt, and recorded `trail-unsigned` for its whole trail.

**Cause.** West's old disks had every entry, so it fetched no page and with that no seal. East's leader had nothing new to send.

**Fix.** It fetches the last entry again, which brings one.

**Test.** `TestACellThatStartsWithAWholeCopyAndNoSealFetchesOne` in `access`.

**Cost.** One call and one entry of the log, at such a start.
