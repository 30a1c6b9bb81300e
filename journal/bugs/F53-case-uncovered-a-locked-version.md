# F53: A case brought a patient's locked S3 version back into view

Fixed.

**Found by** a tester of the clients and connectors (a model).

**How it showed.** A key had a locked version, and a newer one that had replaced it. `case redact` removed the newer one, and every plain GET then gave the patient's old data. If a delete marker covered the locked version instead, the marker was called due but was refused, so the case was overdue until the lock ended.

**Cause.** Only a redaction asked what an object covers, and only of delete markers.

**Fix.** Searches and redactions ask one question: would a protected version show without this object? A marker then counts as that version does. A current version is refused, and `case show` says to delete the key over S3 first.

**Options.** Hiding the locked version would put it out of its owner's reach. Keeping the newer one as long as the lock would keep data that can be erased.

**Cost.** Such a case needs one delete over S3. A search looks at the other versions of each object that it finds.

**Tests.** `TestF53_ARedactionUncoversNoLockedVersion` and `TestF53_AMarkerOverALockedVersionIsRetainedWithIt`.
