# L22: An emptied copy kept labels that named the patient

Fixed. A copy in which no file is left has no labels.

**Who found it.** The review of 0.4.0.

A redaction copied the manifest's labels as they were, so `patient=4471` stayed in listings after the case had closed. A copy that still has files keeps its labels, which describe those.

Test: `TestAnEmptiedCopyHasNoLabels`. The fix costs nothing.

**Attacked.** Emptied copies were made by a relative path, an absolute one and a hard link. By reading, each drops its labels.
