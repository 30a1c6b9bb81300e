package winfile

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// onlyAdministrators gives the system and the administrators everything, in the folder and under it, and inherits nothing.
const onlyAdministrators = "D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)"

// PrivateFolder is where a machine keeps its credential. It lies under Program Files, since any user could make it
// beforehand under ProgramData, and would then own it.
func PrivateFolder() (string, error) {
	programs, err := windows.KnownFolderPath(windows.FOLDERID_ProgramFiles, 0)
	if err != nil {
		return "", fmt.Errorf("find the folder Program Files: %w", err)
	}
	return filepath.Join(programs, "Lockvault", "private"), nil
}

// MakePrivateFolder makes that folder if need be, and lets in only the system and the administrators.
// What is made in it afterwards inherits that.
func MakePrivateFolder() (string, error) {
	path, err := PrivateFolder()
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	descriptor, err := windows.SecurityDescriptorFromString(onlyAdministrators)
	if err != nil {
		return "", err
	}
	err = With(path, windows.WRITE_DAC, func(folder *os.File) error {
		return windows.SetKernelObjectSecurity(handleOf(folder), windows.DACL_SECURITY_INFORMATION, descriptor)
	})
	if err != nil {
		return "", fmt.Errorf("keep users out of %s: %w", path, err)
	}
	return path, nil
}
