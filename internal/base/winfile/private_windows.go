package winfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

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

// CreatePrivate makes a new file for writing. From its first moment it lets in only the system, the administrators and
// this account. An elevated account is left out, or its other programs could read what it made as an administrator.
func CreatePrivate(path string) (*os.File, error) {
	h, err := createPrivate(path)
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: err}
	}
	return os.NewFile(uintptr(h), path), nil
}

func createPrivate(path string) (windows.Handle, error) {
	name, err := extended(path)
	if err != nil {
		return 0, err
	}
	access := "D:P(A;;FA;;;SY)(A;;FA;;;BA)"
	if token := windows.GetCurrentProcessToken(); !token.IsElevated() {
		account, err := token.GetTokenUser()
		if err != nil {
			return 0, err
		}
		access += "(A;;FA;;;" + account.User.Sid.String() + ")"
	}
	descriptor, err := windows.SecurityDescriptorFromString(access)
	if err != nil {
		return 0, err
	}
	attributes := &windows.SecurityAttributes{SecurityDescriptor: descriptor}
	attributes.Length = uint32(unsafe.Sizeof(*attributes))
	return windows.CreateFile(name, windows.GENERIC_WRITE, shareAll, attributes, windows.CREATE_NEW, 0, 0)
}

// CopyAccess gives a file the ACL of another.
func CopyAccess(from, to string) error {
	descriptor, err := windows.GetNamedSecurityInfo(from, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		return fmt.Errorf("read the ACL of %s: %w", from, err)
	}
	return With(to, windows.WRITE_DAC, func(file *os.File) error {
		return windows.SetKernelObjectSecurity(handleOf(file), windows.DACL_SECURITY_INFORMATION, descriptor)
	})
}
