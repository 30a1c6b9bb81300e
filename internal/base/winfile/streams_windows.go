package winfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// maxListBytes bounds the list of one file's streams.
const maxListBytes = 4 << 20

// Stream is one of a file's or folder's alternate data streams.
type Stream struct {
	Name string
	Size int64
}

// Streams lists them. A volume that has no such thing gives none.
func Streams(file *os.File) ([]Stream, error) {
	for size := 1 << 10; ; size *= 8 {
		aligned := make([]uint64, size/8)
		list := unsafe.Slice((*byte)(unsafe.Pointer(&aligned[0])), size)
		switch err := windows.GetFileInformationByHandleEx(handleOf(file), windows.FileStreamInfo, &list[0], uint32(size)); {
		case err == nil:
			return parseStreams(list), nil
		case errors.Is(err, windows.ERROR_HANDLE_EOF) || errors.Is(err, windows.ERROR_INVALID_PARAMETER) || isUnsupported(err):
			return nil, nil
		case size >= maxListBytes || !errors.Is(err, windows.ERROR_MORE_DATA) && !errors.Is(err, windows.ERROR_INSUFFICIENT_BUFFER):
			return nil, err
		}
	}
}

// parseStreams reads a chain of FILE_STREAM_INFO. A name there reads ":NAME:$DATA", and the file's own contents have "::$DATA".
func parseStreams(list []byte) (streams []Stream) {
	const sizeAt, nameAt = 8, 24
	for len(list) >= nameAt {
		next, nameBytes := int(binary.LittleEndian.Uint32(list)), int(binary.LittleEndian.Uint32(list[4:]))
		units := make([]uint16, min(nameBytes, len(list)-nameAt)/2)
		for i := range units {
			units[i] = binary.LittleEndian.Uint16(list[nameAt+2*i:])
		}
		if name := strings.TrimPrefix(strings.TrimSuffix(windows.UTF16ToString(units), ":$DATA"), ":"); name != "" {
			streams = append(streams, Stream{name, int64(binary.LittleEndian.Uint64(list[sizeAt:]))})
		}
		if next == 0 || next > len(list) {
			break
		}
		list = list[next:]
	}
	return streams
}

func openStream(file *os.File, name string, access, disposition uint32) (*os.File, error) {
	if name == "" || strings.ContainsAny(name, `:\/`) {
		return nil, fmt.Errorf("no stream can be called %q", name)
	}
	return request{access, shareAll, disposition, windows.FILE_OPEN_REPARSE_POINT}.at(file, ":"+name)
}

// ReadStream returns the first bytes of a stream, up to its listed size.
func ReadStream(file *os.File, s Stream) (string, error) {
	stream, err := openStream(file, s.Name, windows.FILE_GENERIC_READ, windows.FILE_OPEN)
	if err != nil {
		return "", err
	}
	defer stream.Close()
	content := make([]byte, s.Size)
	_, err = io.ReadFull(stream, content)
	return string(content), err
}

// WriteStream makes or replaces a stream, durably. That moves its file's modification time.
func WriteStream(file *os.File, name, content string) error {
	if v, err := VolumeOf(file); err != nil || v.Flags&windows.FILE_NAMED_STREAMS == 0 {
		return errors.Join(errors.New("the volume keeps no alternate streams"), err)
	}
	stream, err := openStream(file, name, windows.FILE_GENERIC_WRITE, windows.FILE_OVERWRITE_IF)
	if err != nil {
		return err
	}
	_, err = stream.WriteString(content)
	return errors.Join(err, stream.Sync(), stream.Close())
}

// RemoveStream leaves the file and its other streams.
func RemoveStream(file *os.File, name string) error {
	stream, err := openStream(file, name, windows.DELETE, windows.FILE_OPEN)
	if err != nil {
		return err
	}
	yes := byte(1)
	return errors.Join(windows.SetFileInformationByHandle(handleOf(stream), windows.FileDispositionInfo, &yes, 1), stream.Close())
}
