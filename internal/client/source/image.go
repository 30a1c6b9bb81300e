package source

import (
	"context"
	"io"
	"os"
	"time"
)

// An image and a stream are saved whole or not at all. Their files get the same checks for writers as any other.

// watch is what a file's stamps showed before it was read.
type watch struct {
	file   handle
	opened Node
	local  bool
	// stampsTell says that any write since then will show in its stamps.
	stampsTell bool
}

// startWatch waits until any further write will show in the file's stamps, where one can.
func startWatch(h handle) (*watch, error) {
	v := h.volume()
	w := &watch{file: h, local: v.local}
	w.opened.Mappable = !h.cleanPages(v)
	if err := h.Stat(&w.opened); err != nil {
		return nil, err
	}
	w.stampsTell = v.local && v.stampsProve(&w.opened) && !h.mayHaveWriter()
	w.dropCache()
	time.Sleep(Unsettled(&w.opened.Entry))
	return w, nil
}

func (w *watch) dropCache() {
	if !w.local {
		w.file.dropCache()
	}
}

// held reports whether the file still has the bytes that were read. Unless its stamps prove that, readAgain must.
// A new name or mode moves only the change time, and does no harm.
func (w *watch) held(readAgain func() bool) bool {
	var now Node
	if w.file.Stat(&now) != nil || now.Size != w.opened.Size || !now.ModTime.Equal(w.opened.ModTime) {
		return false
	}
	if w.stampsTell && SameVersion(&now.Entry, &w.opened.Entry) {
		return true
	}
	w.dropCache()
	return readAgain()
}

type imageFile struct {
	*readTwice
	watch *watch
}

// OpenImage opens a regular file. Its Held reports false after any write.
func OpenImage(ctx context.Context, osPath string) (_ File, size int64, _ error) {
	h, err := openNamed(osPath, false)
	if err != nil {
		return nil, 0, err
	}
	w, err := startWatch(h)
	if err != nil {
		h.Close()
		return nil, 0, err
	}
	h.awaitWrite()
	return &imageFile{newReadTwice(ctx, h), w}, w.opened.Size, nil
}

func (f *imageFile) Held() bool { return f.watch.held(f.readTwice.Held) }

// WatchFile returns a regular file's content, as far as its present size. held follows the last read, and reports false after any write.
func WatchFile(ctx context.Context, file *os.File) (content io.ReaderAt, held func() bool, _ error) {
	w, err := startWatch(handleOf(file))
	if err != nil {
		return nil, nil, err
	}
	readings := NewReadings(ctx, io.NewSectionReader(file, 0, w.opened.Size))
	return readings, func() bool { return w.held(readings.Hold) }, nil
}

// FileStream reads a regular file from its present offset on.
type FileStream struct {
	file     *os.File
	offset   int64
	watch    *watch
	readings *Readings
}

// NewFileStream leaves it to the caller to close the file.
func NewFileStream(ctx context.Context, file *os.File) (*FileStream, error) {
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	w, err := startWatch(handleOf(file))
	if err != nil {
		return nil, err
	}
	w.file.awaitWrite() // which moves the offset
	_, err = file.Seek(offset, io.SeekStart)
	return &FileStream{file, offset, w, NewReadings(ctx, file)}, err
}

func (s *FileStream) Read(into []byte) (int, error) {
	n, err := s.file.Read(into)
	s.readings.note(into[:n], s.offset)
	s.offset += int64(n)
	return n, err
}

// Held follows the last Read. It reports false if the file has been written meanwhile.
func (s *FileStream) Held() bool { return s.watch.held(s.readings.Hold) }
