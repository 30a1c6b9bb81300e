//go:build unix

package restore

import "github.com/lockvault/lockvault/internal/base/fileflags"

func (t target) hasStrayFlags(saved string) (has bool) {
	_ = t.self.at(func(fd int) error { has = fileflags.HasStrays(fd, saved); return nil }) // dropping them meets that error too
	return has
}

func (t target) dropStrayFlags(saved string) error {
	return t.self.at(func(fd int) error { return fileflags.DropStrays(fd, saved) })
}
