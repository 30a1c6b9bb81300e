package mount

import (
	"os"
	"strings"

	"github.com/lockvault/lockvault/internal/base/winfile"
)

// Kind returns the name of the kind of file system that holds a folder, or would once it is made.
func Kind(folder string) (string, error) {
	realPath, err := deepestExisting(folder)
	if err != nil {
		return "", err
	}
	file, err := os.Open(realPath)
	if err != nil {
		return "", err
	}
	defer file.Close()
	volume, err := winfile.VolumeOf(file)
	if err != nil {
		return "", err
	}
	if !volume.IsLocal() && volume.Device != "Mup" { // a program serves it, and may call it what it likes
		return "virtual " + volume.FileSystem, nil
	}
	return strings.ToLower(volume.FileSystem), nil
}

// ListedKind returns "", since only Linux is asked without touching the path.
func ListedKind(string) string { return "" }
