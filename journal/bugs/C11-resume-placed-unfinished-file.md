# C11: A resume put a half-fetched file over a good one

Fixed. The staging keeps only what the present try has finished.

**Who found it.** The review of 0.4.0.

**How it showed.** A restore was stopped in a large file, and the part of the tree that lists it was then lost. The resume renamed the stump over the user's copy.

**Cause.** The renames moved all that the staging held, and the resume never came to that file.

**Fix.** A resume lists each staged folder. What the walk does not claim, and what fails, is removed before the folder is finished.

**Test.** `TestAResumeNeverPlacesWhatItDidNotFinish`.

**Cost.** One listing for each staged folder. Discarding the whole staging after a gap was not taken, since it would fetch everything again.

**Attacked.** It held for over 200 restores that were killed or interrupted in the seeded runs. A staged file that another program had changed got through: see [C40](C40-resume-kept-foreign-bytes.md).
