# L17: `find` missed a backup of the very file or folder that was sought

Fixed. `find` knows a lone file's true top, and lists a backup's top as `.` when the pattern names it or a folder above it.

**Who found it.** The review of 0.4.0.

A backup of `/letters/4471.pdf` was placed as if that file were its top, so its absolute path matched nothing. No pattern matched a top, so `find '*4471*'` missed a backup of the patient's folder. Both exited 0.

`find` now goes by `api.Layout`, as cases and restores do, and `Pattern.MatchesTop` tries the folders that the tree does not list. A pattern of stars alone does not list the top.
A restore no longer takes a folder `app`, whose only file is `app`, for that file.

Test: `TestFindAndRestoresPlaceAPathAsACaseDoes`. The cost is up to two more lookups in a backup of one path.

**Attacked.** A redacted copy could be taken for a backup of one file: see L27.
