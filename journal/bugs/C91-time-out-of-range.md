# C91: A time that the destination cannot hold was changed in silence

Fixed. It is counted with the attributes that the destination refused.

**How it showed.** Found by a tester of the client. A modification time outside the volume's range came back as the nearest one in it, with no note.

**Cause.** Linux clamps such a time, and reports success.

**Fix.** A time before 1970 or after January 2038 is read back.

**Test.** `TestATimeThatTheVolumeCannotHoldIsCounted`.

**Cost.** One `stat` for each such entry.
