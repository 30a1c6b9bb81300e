package winfile

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/windows"
)

func TestOnWindowsAPrivateFileCanTakeTheACLOfTheOneThatItReplaces(t *testing.T) {
	accessTo := func(path string) string {
		descriptor, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
		require.NoError(t, err)
		return descriptor.String()
	}
	const everyone = ";WD)"
	old, _ := newFile(t)
	shared, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;WD)")
	require.NoError(t, err)
	acl, _, err := shared.DACL()
	require.NoError(t, err)
	require.NoError(t, windows.SetNamedSecurityInfo(old, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, acl, nil))
	_, err = CreatePrivate(old)
	require.ErrorIs(t, err, fs.ErrExist)

	made, err := CreatePrivate(old + ".new")
	require.NoError(t, err)
	defer made.Close()
	require.NotContains(t, accessTo(made.Name()), everyone)
	require.NoError(t, CopyAccess(old, made.Name()))
	require.Contains(t, accessTo(made.Name()), everyone)
}
