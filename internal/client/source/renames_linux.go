package source

import (
	"bytes"
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A file that goes from ahead of each look to behind it leaves only changed folders, as new files that come and go do.
// But the kernel tells of each rename. So in a tree that never rests, one last look is made with every folder watched:
//
//	An entry that was not renamed during that look has been searched where it lies.
//	One that was is a suspect. It is followed until it has lain still during a search of its folder, or is deleted.

const (
	// maxChases is how many searches a suspect may elude before its folder is named.
	maxChases = 4 * maxLooks
	// maxWatches bounds the kernel's memory, of which each watch holds on to about 1 KiB.
	maxWatches = 1 << 19
	eventBytes = 64 << 10
)

// renameWatch follows entries through the watched folders.
type renameWatch struct {
	disk    *Disk
	fd      int
	room    int              // for watches
	folders map[int32]string // by their watches
	buffer  []byte

	// suspectsAll is set during the last look. What is first renamed before or after that is of no concern.
	suspectsAll bool
	// suspects says of each whether it has lain still since the last search began.
	suspects map[watchedName]bool
	underway map[uint32]watchedName // the suspects' renames of which only the first half has been read
	lost     bool                   // the kernel has dropped events
}

type watchedName struct {
	watch  int32
	name   string
	cookie uint32 // in place of the name, while it is underway
}

// followRenames makes the last look, and returns the folders in which a suspect was last seen, or all that have changed if
// events were lost. It watches the busy ones first, in case the system allows too few watches. With none, it proves nothing.
func (s *search) followRenames(busy []string) (restless []string) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	defer handle(fd).Close()
	w := &renameWatch{
		disk: s.disk, fd: fd, room: watchRoom(), folders: map[int32]string{}, buffer: make([]byte, eventBytes),
		suspects: map[watchedName]bool{}, underway: map[uint32]watchedName{},
	}
	for _, path := range slices.AppendSeq(slices.Clone(busy), maps.Keys(s.entered)) {
		w.watch(path)
	}
	for _, path := range s.folderPaths {
		if s.ctx.Err() != nil {
			return nil
		}
		w.watch(path)
	}
	w.catchUp()

	w.suspectsAll, w.lost = true, false
	s.keepUp = w.catchUp // the kernel's queue is short
	look := s.findChanged(s.ctx, s.disk, false, s.missed, func(path string) { s.folder(path) })
	s.keepUp = nil
	s.newFolders()
	w.catchUp()
	w.suspectsAll = false

	for chases := 0; len(w.suspects) > 0 && chases < maxChases; chases++ {
		w.chase(s)
	}
	if w.lost {
		return look
	}
	return slices.DeleteFunc(w.suspectFolders(), s.isTold)
}

// watchRoom leaves half of the user's watches to other programs.
func watchRoom() int {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches")
	limit, err := strconv.Atoi(string(bytes.TrimSpace(text)))
	if err != nil {
		limit = 8192 // the kernel's least default
	}
	return min(limit/2, maxWatches)
}

func (w *renameWatch) watch(path string) {
	if len(w.folders) >= w.room {
		return
	}
	folder, err := w.disk.open(&Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}, false)
	if err != nil {
		return // no search can open it either
	}
	defer folder.Close()
	watch, err := unix.InotifyAddWatch(w.fd, folder.shortPath(".", ""), unix.IN_MOVE|unix.IN_ONLYDIR)
	if err == nil {
		w.folders[int32(watch)] = path
	}
}

// chase searches the suspects' folders, and clears those that were not renamed meanwhile.
func (w *renameWatch) chase(s *search) {
	for name := range w.suspects {
		w.suspects[name] = true
	}
	for _, path := range w.suspectFolders() {
		s.folder(path)
		w.catchUp()
	}
	maps.DeleteFunc(w.suspects, func(_ watchedName, still bool) bool { return still })
}

func (w *renameWatch) suspectFolders() (paths []string) {
	for name := range w.suspects {
		paths = append(paths, w.folders[name.watch])
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// catchUp reads the events that are waiting, and not those that come meanwhile.
func (w *renameWatch) catchUp() {
	waiting, err := unix.IoctlGetInt(w.fd, unix.TIOCINQ)
	for err == nil && waiting > 0 {
		var size int
		size, err = uninterrupted(func() (int, error) { return unix.Read(w.fd, w.buffer) })
		waiting -= size
		for rest := w.buffer[:max(size, 0)]; len(rest) > 0; {
			var event unix.InotifyEvent
			_, _ = binary.Decode(rest, binary.NativeEndian, &event) // the kernel gives whole ones
			end := unix.SizeofInotifyEvent + int(event.Len)
			w.note(event, watchedName{watch: event.Wd, name: unix.ByteSliceToString(rest[unix.SizeofInotifyEvent:end])})
			rest = rest[end:]
		}
	}
	w.lost = w.lost || err != nil
}

func (w *renameWatch) note(event unix.InotifyEvent, name watchedName) {
	_, suspect := w.suspects[name]
	from, isUnderway := w.underway[event.Cookie]
	switch {
	case event.Mask&unix.IN_Q_OVERFLOW != 0:
		w.lost = true
	case event.Mask&unix.IN_MOVED_FROM != 0 && (w.suspectsAll || suspect):
		// The kernel queues both halves under the folder's lock. So after one more search of it, the second has come or never will.
		delete(w.suspects, name)
		w.underway[event.Cookie] = watchedName{watch: name.watch, cookie: event.Cookie}
		w.suspects[w.underway[event.Cookie]] = false
	case event.Mask&unix.IN_MOVED_TO != 0 && (w.suspectsAll || isUnderway):
		delete(w.suspects, from)
		delete(w.underway, event.Cookie)
		w.suspects[name] = false
	}
}
