# N52: a redaction uncovered a deleted object

A delete marker holds its key, so a case finds it. `case redact` removed the marker and left the locked version beneath it. The patient's deleted object was
then listed again, and served by a plain GET. A tester found it before any release.

The redaction of a marker is now refused as locked while any older version of its key remains. `case redact` asks again for the markers after the versions have gone.
Refusing only above a locked version would have needed no second try, but a run that was interrupted would have left an unlocked one showing.

The test is `TestN52_ARedactionUncoversNoDeletedVersion`.

**Cost.** `case redact` asks twice for each such marker.
