package snapshot

import (
	"archive/tar"
	"bufio"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/lockvault/lockvault/internal/tree"
)

const tarBufferBytes = 64 << 10

// hardLink is the kind that withHardLinks gives to a later name, whose Target is the first.
const hardLink tree.Kind = 0

var tarTypes = map[tree.Kind]byte{
	hardLink: tar.TypeLink, tree.File: tar.TypeReg, tree.Dir: tar.TypeDir, tree.Symlink: tar.TypeSymlink,
	tree.FIFO: tar.TypeFifo, tree.CharDevice: tar.TypeChar, tree.BlockDevice: tar.TypeBlock,
}

// GNU tar's way to put any attribute's name into a record's key.
var tarKeyEscapes = strings.NewReplacer("%", "%25", "=", "%3D")

// WriteTar writes the selection as a POSIX (pax) archive. The archive gets its end
// marker only after the last check.
func (s *Snapshot) WriteTar(out io.Writer, selection Selection, progress func(done, total uint64)) error {
	buffered := bufio.NewWriterSize(out, tarBufferBytes)
	archive := tar.NewWriter(buffered)
	buffer := make([]byte, tarBufferBytes)
	contents := &counted{Writer: archive, total: s.Size(selection), progress: progress}
	err := s.Stream(withHardLinks(s.Entries(selection, false)), func(e *tree.Entry, content io.Reader) error {
		if e.Implied {
			return nil
		}
		if err := archive.WriteHeader(tarHeader(e)); err != nil {
			return fmt.Errorf("archive %q: %w", e.Path, err)
		}
		_, err := io.CopyBuffer(contents, content, buffer)
		return err
	})
	if err == nil {
		err = archive.Close()
	}
	if err != nil {
		return err
	}
	return buffered.Flush()
}

type counted struct {
	io.Writer
	done, total uint64
	progress    func(done, total uint64) // may be nil
}

func (c *counted) Write(data []byte) (int, error) {
	if c.done += uint64(len(data)); c.progress != nil {
		c.progress(c.done, c.total)
	}
	return c.Writer.Write(data)
}

func withHardLinks(entries iter.Seq2[*tree.Entry, error]) iter.Seq2[*tree.Entry, error] {
	return func(yield func(*tree.Entry, error) bool) {
		firstNames := map[tree.LinkKey]string{}
		for e, err := range entries {
			if err == nil && e.Linked {
				key, _ := e.LinkKey()
				if first, seen := firstNames[key]; seen {
					link := *e
					link.Kind, link.Target, link.Size, link.Content, link.Xattrs = hardLink, first, 0, tree.Content{}, nil
					e = &link
				} else {
					firstNames[key] = strings.Clone(tarName(e))
				}
			}
			if !yield(e, err) {
				return
			}
		}
	}
}

func tarName(e *tree.Entry) string {
	if e.Kind == tree.Dir && e.Path != "" {
		return "./" + e.Path + "/"
	}
	return "./" + e.Path
}

func tarHeader(e *tree.Entry) *tar.Header {
	header := &tar.Header{
		Format: tar.FormatPAX, Typeflag: tarTypes[e.Kind], Name: tarName(e), Linkname: e.Target, Size: e.Size,
		Mode: int64(e.Mode), Uid: int(e.UID), Gid: int(e.GID), Uname: e.User, Gname: e.Group, ModTime: e.ModTime,
		Devmajor: int64(e.Major), Devminor: int64(e.Minor), PAXRecords: map[string]string{},
	}
	for _, xattr := range e.Xattrs {
		header.PAXRecords["SCHILY.xattr."+tarKeyEscapes.Replace(xattr.Name)] = xattr.Value
		if key := tarACLKeys[xattr.Name]; key != "" {
			if text, ok := aclText(xattr.Value); ok {
				header.PAXRecords[key] = text
			}
		}
	}
	return header
}
