package restore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// On Windows, an entry's extended attributes are its alternate streams: see tree.StreamPrefix.

// setXattr keeps the entry's modification time.
func (t target) setXattr(x tree.Xattr) error {
	name, isStream := strings.CutPrefix(x.Name, tree.StreamPrefix)
	if !isStream {
		return fmt.Errorf("set the attribute %s: %w", x.Name, errors.ErrUnsupported)
	}
	err := winfile.With(t.path(), windows.FILE_READ_ATTRIBUTES, func(file *os.File) error {
		before, err := winfile.Stat(file)
		if err != nil {
			return err
		}
		return cmp.Or(winfile.WriteStream(file, name, x.Value), t.setModTime(before.Modified))
	})
	if err != nil {
		return fmt.Errorf("write the alternate stream %q: %w", name, err)
	}
	return nil
}

func (t target) hasXattr(x tree.Xattr) bool {
	name, isStream := strings.CutPrefix(x.Name, tree.StreamPrefix)
	wanted := winfile.Stream{Name: name, Size: int64(len(x.Value))}
	var has bool
	err := winfile.With(t.path(), windows.FILE_READ_ATTRIBUTES, func(file *os.File) error {
		streams, err := winfile.Streams(file)
		if err != nil || !isStream || !slices.Contains(streams, wanted) {
			return err
		}
		content, err := winfile.ReadStream(file, wanted)
		has = content == x.Value
		return err
	})
	return has && err == nil
}

func (t target) xattrNames() ([]string, error) { return handle{path: t.path()}.xattrNames() }

// xattrNames counts tree.WindowsAttributes among them, so that an entry loses those if the backup's has none.
func (h handle) xattrNames() (names []string, err error) {
	err = winfile.With(h.path, windows.FILE_READ_ATTRIBUTES, func(file *os.File) error {
		info, err := winfile.Stat(file)
		if err != nil {
			return err
		}
		if info.AttributeNames() != "" {
			names = append(names, tree.WindowsAttributes)
		}
		streams, err := winfile.Streams(file)
		for _, stream := range streams {
			names = append(names, tree.StreamPrefix+stream.Name)
		}
		return err
	})
	return names, err
}

func (h handle) removeXattrs(unwanted func(name string) bool) error {
	names, err := h.xattrNames()
	for _, name := range names {
		switch {
		case !unwanted(name):
		case name == tree.WindowsAttributes:
			err = cmp.Or(err, winfile.SetAttributes(h.path, ""))
		default:
			err = cmp.Or(err, winfile.With(h.path, windows.FILE_READ_ATTRIBUTES, func(file *os.File) error {
				return winfile.RemoveStream(file, strings.TrimPrefix(name, tree.StreamPrefix))
			}))
		}
	}
	return err
}
