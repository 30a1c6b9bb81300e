package cache

import (
	"os"

	"golang.org/x/sys/windows"
)

func freeBytes(folder string) (free uint64) {
	if name, err := windows.UTF16PtrFromString(folder); err == nil {
		_ = windows.GetDiskFreeSpaceEx(name, &free, nil, nil) // which then shows none
	}
	return free
}

func createFleeting(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL|windows.O_FILE_FLAG_DELETE_ON_CLOSE, 0o600)
}
