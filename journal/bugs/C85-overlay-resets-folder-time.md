# C85: A folder that was restored into an overlay got the present time

Fixed. A folder whose time moves with its rename gets it back.

**How it showed.** Found by a tester of the client. A folder of a lower layer was deleted from an overlay on XFS, and restored.

**Cause.** The overlay exchanges the new folder for the mark of the deleted one, and XFS sets its time then.

**Fix.** `move` in `restore/place.go` compares the time before and after.

**Test.** `TestAFolderThatWasDeletedFromAnOverlayGetsItsTimeBack`, which needs root.

**Cost.** One or two more `stat` calls for each rename.
