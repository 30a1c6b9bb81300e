// Package fileflags reads and sets the flags of chattr on Linux and of chflags on macOS.
//
// A list of flags is their names with commas between them, such as "nodump,schg". The names are those of
// BSD's chflags and of bsdtar, so a list means the same on every system.
package fileflags

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

type flag struct {
	name string
	bit  uint32
}

// Names lists those of this system's flags that users set. The rest, such as ext4's "e", are the file system's own.
func Names(bits uint32) string {
	var names []string
	for _, f := range known {
		if bits&f.bit != 0 {
			names = append(names, f.name)
		}
	}
	return strings.Join(names, ",")
}

// Only returns the wanted flags of a list.
func Only(list string, wanted ...string) string {
	unwanted := func(name string) bool { return !slices.Contains(wanted, name) }
	return strings.Join(slices.DeleteFunc(strings.Split(list, ","), unwanted), ",")
}

// hints are the flags that only tune how one kind of file system stores a file. It needs none of them on another.
var hints = []string{"compress", "nocompress", "nocow", "notail", "topdir", "dax", "noatime"}

// ErrOnlyHints marks a refusal of nothing else.
var ErrOnlyHints = errors.New("which only tune storage")

// Add gives an open file or folder as many of the flags as it takes, in their order. The error names the others.
func Add(fd int, list string) error {
	var refused []string
	var why error
	for name := range strings.SplitSeq(list, ",") {
		if err := add(fd, name); err != nil {
			refused, why = append(refused, name), err
		}
	}
	names := strings.Join(refused, ",")
	switch {
	case why == nil:
		return nil
	case Only(names, hints...) == names:
		return fmt.Errorf("set the flags %s, %w: %w", names, ErrOnlyHints, why)
	}
	return fmt.Errorf("set the flags %s: %w", names, why)
}

// plain are the flags that people set on a file at any time, that forbid nothing, and that no file system sets by itself.
var plain = []string{"nodump", "noatime", "sync", "dirsync", "secdel", "undel", "hidden"}

// strays returns those of the bits that are plain flags, and not in a list.
// An immutable or append-only file has none, since a restore does not lift that flag to change the others.
func strays(bits uint32, list string) (found uint32) {
	if Only(Names(bits), "schg", "sappnd", "uchg", "uappnd") != "" {
		return 0
	}
	for _, f := range known {
		if slices.Contains(plain, f.name) && Only(list, f.name) == "" {
			found |= bits & f.bit
		}
	}
	return found
}

// HasStrays reports whether an open file or folder has a plain flag that is not in a list.
func HasStrays(fd int, list string) bool {
	bits, err := Get(fd)
	return err == nil && strays(bits, list) != 0
}

// DropStrays takes those flags away. A volume that cannot tell its flags has none.
func DropStrays(fd int, list string) error {
	bits, err := Get(fd)
	stray := strays(bits, list)
	if err != nil || stray == 0 {
		return nil //nolint:nilerr // see above
	}
	if err := set(fd, bits&^stray); err != nil {
		return fmt.Errorf("clear the flags %s: %w", Names(stray), err)
	}
	return nil
}

func add(fd int, name string) error {
	at := slices.IndexFunc(known, func(f flag) bool { return f.name == name })
	if at < 0 {
		return errors.ErrUnsupported
	}
	bit := known[at].bit
	bits, err := Get(fd)
	if err != nil || bits&bit != 0 {
		return err
	}
	if err := set(fd, bits|bit); err != nil {
		return err
	}
	bits, err = Get(fd)
	if err == nil && bits&bit == 0 { // some file systems drop a flag without an error
		return errors.ErrUnsupported
	}
	return err
}
