package folder

import "io/fs"

// differ has nothing to tell, since an open file cannot be replaced here.
func differ(_, _ fs.FileInfo) bool { return false }
