package ext4

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// lvmFile, in a volume's folder, has its name if it is on LVM, which may deactivate it early in a shutdown.
const lvmFile = "lvm"

// lvmName is "" for other devices.
func (d device) lvmName() string {
	uuid, _ := os.ReadFile(string(d) + "/dm/uuid") // most have neither
	name, _ := os.ReadFile(string(d) + "/dm/name")
	if !strings.HasPrefix(string(uuid), "LVM-") {
		return ""
	}
	return string(name)
}

func (n Notes) lvmNameOf(s Session) string {
	name, _ := os.ReadFile(filepath.Join(n.folderOf(s), lvmFile)) // most have none
	return string(name)
}

func (n Notes) rememberLVM(dev device, s Session) error {
	if n.lvmNameOf(s) == dev.lvmName() {
		return nil
	}
	return os.WriteFile(filepath.Join(n.folderOf(s), lvmFile), []byte(dev.lvmName()), 0o600)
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
