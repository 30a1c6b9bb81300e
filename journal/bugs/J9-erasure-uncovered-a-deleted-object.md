# J9: Erasing a delete marker brought the deleted object back

Fixed. An officer's erasure of a delete marker is refused while a version lies beneath it.

**Found by** reading, as a lead of a tester (a model). The test below then showed it on 0.6.0.

**How it showed.** `case show` lists a marker under the patient's key. `erase ID --case` removed it, and the version beneath, which may be locked, was the key's current one again.

**Cause.** Only a redaction asked whether the marker hides a version.

**Fix.** The home asks the same before an officer's erasure, which then exits 3. An S3 client can still delete a marker by its version, as S3 allows. A damaged marker can always be erased.

**Cost.** One read of a key for each empty object that an officer erases.

**Test.** `TestJ9_AnOfficersErasureUncoversNoDeletedVersion`.
