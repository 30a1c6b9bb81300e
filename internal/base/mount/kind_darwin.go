package mount

import "golang.org/x/sys/unix"

// Kind returns the name of the kind of file system that holds a folder, or would once it is made.
func Kind(folder string) (string, error) {
	realPath, err := deepestExisting(folder)
	if err != nil {
		return "", err
	}
	var found unix.Statfs_t
	err = unix.Statfs(realPath, &found)
	return unix.ByteSliceToString(found.Fstypename[:]), err
}

// ListedKind returns "", since only Linux is asked without touching the path.
func ListedKind(string) string { return "" }
