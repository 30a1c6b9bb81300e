package source

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
)

func readBoundFolders() boundFolders {
	all, read := boundFolders{}, map[string]bool{}
	processes, _ := filepath.Glob("/proc/[0-9]*") // the pattern is valid
	for _, process := range processes {
		namespace, err := os.Readlink(process + "/ns/mnt") // anyone may read the table, but not this
		if err == nil && read[namespace] {
			continue
		}
		text, _ := os.ReadFile(process + "/mountinfo") // it may have ended
		table, _ := mountinfo.GetMountsFromReader(bytes.NewReader(text), nil)
		for _, m := range table {
			all[boundFolder{m.Major, m.Minor, m.Root}], read[namespace] = true, true
		}
	}
	return all
}
