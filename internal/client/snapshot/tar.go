package snapshot

import (
	"archive/tar"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	tarBufferBytes = 64 << 10
	tarBlockBytes  = 512
	// atomicBytes go into a pipe whole or not at all, under Linux.
	atomicBytes = 4096
	// pageBytes divides each length at which a kill or a full disk stops a write to a file.
	pageBytes = 4096
	// maxRecordBytes is what package tar writes for one entry, less room for its own records but the names.
	maxRecordBytes = 1<<20 - 4<<10
	recordOverhead = len("1048576 =\n")
	// mountPointMode is for a folder whose own was not saved. Tar may give it to a volume that is mounted there.
	mountPointMode = 0o755
)

// hardLink is the kind that withHardLinks gives to a later name, whose Target is the first.
const hardLink tree.Kind = 0

var tarTypes = map[tree.Kind]byte{
	hardLink: tar.TypeLink, tree.File: tar.TypeReg, tree.Dir: tar.TypeDir, tree.Symlink: tar.TypeSymlink,
	tree.FIFO: tar.TypeFifo, tree.CharDevice: tar.TypeChar, tree.BlockDevice: tar.TypeBlock,
}

// tarACLKeys names the pax records that GNU tar's --acls reads.
var tarACLKeys = map[string]string{tree.AccessACL: "SCHILY.acl.access", tree.DefaultACL: "SCHILY.acl.default"}

// GNU tar's way to put any attribute's name into a record's key.
var tarKeyEscapes = strings.NewReplacer("%", "%25", "=", "%3D")

// tarFailure reaches to where a header should stand, and makes tar fail. It would take a missing end marker for the end.
var tarFailure = fmt.Appendf(nil, "%-1024s", "The restore failed, so this archive is incomplete.")

// WriteTar writes the selection, and the folders that lead to it, as a POSIX (pax) archive. The archive gets its end
// marker only after the last check, and one that is cut short does not read as whole.
func (s *Snapshot) WriteTar(out io.Writer, selection Selection, progress func(done, total uint64)) error {
	ownUsers, err := s.HasAccounts(selection)
	if err != nil {
		return s.Finish(err)
	}
	ownGroups, err := s.HasGroups(selection)
	if err != nil {
		return s.Finish(err)
	}
	w := &tarWriter{
		out: s.Output(out), total: s.Size(selection), progress: progress,
		accounts: s.aclNames(ownUsers, ownGroups), ownUsers: ownUsers, ownGroups: ownGroups,
	}
	file, isFile := out.(*os.File)
	if isFile {
		w.piped, w.start = waitsForReader(file), startIn(file)
	}
	w.archive = tar.NewWriter(&w.pending)
	buffer := make([]byte, tarBufferBytes)
	err = s.Stream(s.withHardLinks(s.Entries(selection, true)), func(e *tree.Entry, content io.Reader) error {
		// The top would give its metadata to the folder in which the archive is unpacked.
		if chosen := selection.Contains(e.Path); e.Path == "" && (e.Implied || !chosen) || e.Implied && !chosen {
			return nil
		}
		if err := w.begin(e); err != nil {
			return err
		}
		_, err := io.CopyBuffer(w, content, buffer)
		return err
	})
	if err == nil {
		err = w.archive.Close()
	}
	if err == nil {
		err = w.flush()
	}
	if err == nil {
		err = w.send(w.pending.Len())
	}
	if err != nil && w.sent > 0 && !w.cutShows() {
		if !isFile || !w.cutBack(file) {
			_, _ = out.Write(tarFailure) // err says more
		}
	}
	if err == nil && w.trimmed > 0 {
		return fmt.Errorf("the archive has every file, but no room for some extended attributes of %q and %d more: restore those to a folder", w.firstTrimmed, w.trimmed-1)
	}
	return err
}

// tarWriter passes an archive on. Tar takes one that ends between two entries, or in a header, for whole. A process
// that is killed cannot say otherwise, so each write ends where tar expects more: in a file's bytes, or in an entry's records.
// So does each page, since a write to a file may stop at any.
type tarWriter struct {
	archive *tar.Writer // writes to pending
	pending bytes.Buffer
	out     io.Writer
	piped   bool  // a long write may rest anywhere
	start   int64 // see startIn
	sent    int64
	// bodies holds where those start and end in the archive that are not all sent.
	bodies [][2]int64
	shown  int64 // the last byte of the last body that is all sent

	accounts func(group bool, id uint32) string
	// ownUsers and ownGroups leave out the names of those, since their list comes back too.
	ownUsers, ownGroups bool

	trimmed      int // entries that lack attributes
	firstTrimmed string

	done, total uint64
	progress    func(done, total uint64) // may be nil
}

func (w *tarWriter) begin(e *tree.Entry) error {
	if err := cmp.Or(w.archive.Flush(), w.passOn()); err != nil {
		return err
	}
	header := tarHeader(e, w.accounts)
	if w.ownUsers {
		header.Uname = ""
	}
	if w.ownGroups {
		header.Gname = ""
	}
	if trim(header, e.Xattrs) {
		w.trimmed, w.firstTrimmed = w.trimmed+1, cmp.Or(w.firstTrimmed, strings.Clone(cmp.Or(e.Path, ".")))
	}
	headerStart := w.written()
	if err := w.writeHeader(header); err != nil {
		return fmt.Errorf("archive %q: %w", e.Path, err)
	}
	// Records lie between a block that announces them and the header itself. Their last block may be mostly padding.
	start := w.written()
	for _, body := range [][2]int64{{headerStart + tarBlockBytes, start - 2*tarBlockBytes + 1}, {start, start + e.Size}} {
		if body[0] < body[1] {
			w.bodies = append(w.bodies, body)
		}
	}
	return nil
}

// writeHeader pads an entry's records until no page ends just after them, or with the entry.
func (w *tarWriter) writeHeader(header *tar.Header) error {
	before := w.pending.Len()
	for {
		if err := w.archive.WriteHeader(header); err != nil {
			return err
		}
		own := w.written() - tarBlockBytes
		end := w.written() + (header.Size+tarBlockBytes-1)/tarBlockBytes*tarBlockBytes
		if (w.start+end)%pageBytes != 0 && ((w.start+own)%pageBytes != 0 || own == 0) {
			return nil
		}
		w.pending.Truncate(before)
		w.archive = tar.NewWriter(&w.pending)
		header.PAXRecords["comment"] += strings.Repeat("-", tarBlockBytes)
	}
}

// startIn returns the length of a file that an archive is added to. It is rounded up, since tar ignores a part of a block.
func startIn(file *os.File) int64 {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	return (info.Size() + tarBlockBytes - 1) / tarBlockBytes * tarBlockBytes
}

func (w *tarWriter) written() int64 { return w.sent + int64(w.pending.Len()) }

// Write adds to the content of the entry that was begun.
func (w *tarWriter) Write(data []byte) (int, error) {
	if err := w.passOn(); err != nil {
		return 0, err
	}
	if w.done += uint64(len(data)); w.progress != nil {
		w.progress(w.done, w.total)
	}
	return w.archive.Write(data)
}

func (w *tarWriter) passOn() error {
	if w.pending.Len() < tarBufferBytes {
		return nil
	}
	return w.flush()
}

// flush sends what is pending, as far as the last body.
func (w *tarWriter) flush() error {
	for {
		end := w.sent
		for _, body := range w.bodies {
			last := min(body[1]-1, w.written())
			if w.piped && body[0] > w.sent {
				last = min(last, w.sent+atomicBytes)
			}
			if last < body[0] {
				break
			}
			end = last
		}
		if end == w.sent {
			return nil
		}
		if err := w.send(int(end - w.sent)); err != nil {
			return err
		}
	}
}

func (w *tarWriter) send(count int) error {
	n, err := w.out.Write(w.pending.Bytes()[:count])
	w.pending.Next(n)
	for w.sent += int64(n); len(w.bodies) > 0 && w.bodies[0][1] <= w.sent; {
		w.shown, w.bodies = w.bodies[0][1]-1, w.bodies[1:]
	}
	return err
}

// cutShows reports whether the next byte would be a body's. Tar then fails at the end of its input.
func (w *tarWriter) cutShows() bool { return len(w.bodies) > 0 && w.bodies[0][0] <= w.sent }

// cutBack shortens a file that ends with the archive until the cut shows. It may have no room for tarFailure, as at a limit on its size.
func (w *tarWriter) cutBack(file *os.File) bool {
	end, err := file.Seek(0, io.SeekCurrent)
	info, statErr := file.Stat()
	if err != nil || statErr != nil || !info.Mode().IsRegular() || info.Size() != end || w.shown == 0 {
		return false
	}
	return file.Truncate(end-w.sent+w.shown) == nil
}

func (s *Snapshot) withHardLinks(entries iter.Seq2[*tree.Entry, error]) iter.Seq2[*tree.Entry, error] {
	return func(yield func(*tree.Entry, error) bool) {
		firstNames := map[tree.LinkKey]string{}
		for e, err := range entries {
			key, linked := tree.LinkKey{}, false
			if err == nil {
				key, linked, err = s.LinkKey(e)
			}
			if linked {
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

// aclNames returns the names of the accounts in ACLs.
func (s *Snapshot) aclNames(ownUsers, ownGroups bool) func(group bool, id uint32) string {
	names := map[bool]map[uint32]string{false: {}, true: {}}
	for _, a := range s.Manifest.GetCoverage().GetAclAccounts() {
		if a.Group && !ownGroups || !a.Group && !ownUsers {
			names[a.Group][a.Id] = string(a.Name)
		}
	}
	return func(group bool, id uint32) string { return names[group][id] }
}

func tarHeader(e *tree.Entry, accounts func(group bool, id uint32) string) *tar.Header {
	header := &tar.Header{
		Format: tar.FormatPAX, Typeflag: tarTypes[e.Kind], Name: tarName(e), Linkname: e.Target, Size: e.Size,
		Mode: int64(e.Mode), Uid: int(e.UID), Gid: int(e.GID), Uname: e.User, Gname: e.Group, ModTime: e.ModTime,
		Devmajor: int64(e.Major), Devminor: int64(e.Minor), PAXRecords: map[string]string{},
	}
	if e.Size == 0 {
		header.PAXRecords["comment"] = "-" // so that it has a body: see tarWriter
	}
	if e.Implied {
		header.Mode = mountPointMode
	}
	for _, xattr := range e.Xattrs {
		header.PAXRecords[tarKey(xattr)] = xattr.Value
		if key := tarACLKeys[xattr.Name]; key != "" {
			if text, ok := tree.NamedACLText(xattr.Value, accounts); ok {
				header.PAXRecords[key] = text
			}
		}
	}
	return header
}

func tarKey(xattr tree.Xattr) string {
	if xattr.Name == tree.FileFlags {
		return "SCHILY.fflags" // bsdtar sets these, and GNU tar warns that it does not
	}
	return "SCHILY.xattr." + tarKeyEscapes.Replace(xattr.Name)
}

// trim drops the last attributes until a header can be written, and reports whether it had to. ACLs stay.
func trim(header *tar.Header, xattrs []tree.Xattr) (trimmed bool) {
	size := len(header.Name) + len(header.Linkname) + len(header.Uname) + len(header.Gname)
	for key, value := range header.PAXRecords {
		size += len(key) + len(value) + recordOverhead
	}
	for _, xattr := range slices.Backward(xattrs) {
		if size > maxRecordBytes && tarACLKeys[xattr.Name] == "" {
			delete(header.PAXRecords, tarKey(xattr))
			size, trimmed = size-len(tarKey(xattr))-len(xattr.Value)-recordOverhead, true
		}
	}
	return trimmed
}
