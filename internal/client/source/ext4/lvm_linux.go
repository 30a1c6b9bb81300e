package ext4

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// LVM deactivates a volume right after it is unmounted in a shutdown, which hides its superblock.
// So a watched volume's folder has its name in lvmFile.
const lvmFile = "lvm"

func (n Notes) rememberLVM(dev device, s Session) error {
	uuid, _ := os.ReadFile(string(dev) + "/dm/uuid") // other devices have neither
	name, _ := os.ReadFile(string(dev) + "/dm/name")
	if !strings.HasPrefix(string(uuid), "LVM-") {
		return nil
	}
	return os.WriteFile(filepath.Join(n.folderOf(s), lvmFile), name, 0o600)
}

// ActivateLVM activates the watched volumes that are inactive, if a boot would. undo deactivates those again.
func (n Notes) ActivateLVM() (undo func()) {
	change := func(how, node string) error {
		//nolint:noctx // the shutdown has its own limit
		return exec.Command("lvchange", "--sysinit", "--noudevsync", "--activate", how, node).Run()
	}
	var activated []string
	files, _ := filepath.Glob(filepath.Join(string(n), "*", lvmFile)) // any failure here only costs a note
	for _, file := range files {
		name, _ := os.ReadFile(file)
		node := "/dev/mapper/" + strings.TrimSpace(string(name))
		if _, err := os.Stat(node); err == nil {
			continue
		}
		if err := change("ay", node); err == nil {
			activated = append(activated, node)
		}
	}
	return func() {
		for _, node := range activated {
			_ = change("n", node)
		}
	}
}
