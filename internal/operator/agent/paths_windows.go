package agent

import "github.com/lockvault/lockvault/internal/base/winfile"

func init() {
	// A machine that cannot name the folder has no service, and a backup still knows a credential by its content.
	if private, err := winfile.PrivateFolder(); err == nil {
		secretFolders = []string{private}
	}
}
