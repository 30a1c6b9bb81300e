package mount

import "github.com/moby/sys/mountinfo"

// Kind returns the name of the kind of file system that holds a folder, or would once it is made.
func Kind(folder string) (string, error) {
	realPath, err := deepestExisting(folder)
	if err != nil {
		return "", err
	}
	table, err := mountinfo.GetMounts(nil)
	if _, top := follow(table, realPath); top != nil {
		return top.FSType, err
	}
	return "", err
}

// ListedKind is Kind by the kernel's table alone. It follows no link, and so never waits for a share that is down.
// It returns "" unless the path lies on a mount other than the root.
func ListedKind(path string) string {
	table, _ := mountinfo.GetMounts(nil) // without one nothing is listed
	if _, top := follow(table, path); top != nil && top.Mountpoint != "/" && top.FSType != "autofs" {
		return top.FSType
	}
	return ""
}
