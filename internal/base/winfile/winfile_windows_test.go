package winfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unicode/utf16"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func newFile(t *testing.T) (path string, file *os.File) {
	path = filepath.Join(needtest.TempDir(t), "file")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	file, err := Open(path, windows.FILE_GENERIC_READ|windows.FILE_WRITE_ATTRIBUTES)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return path, file
}

func binaryOf(t *testing.T, sddl string) string {
	descriptor, err := windows.SecurityDescriptorFromString(sddl)
	require.NoError(t, err)
	return string(unsafe.Slice((*byte)(unsafe.Pointer(descriptor)), descriptor.Length()))
}

func TestOnWindowsAListOfStreamsIsParsed(t *testing.T) {
	var list []byte
	for i, name := range []string{"::$DATA", ":Zone.Identifier:$DATA", ":é:$DATA"} {
		entry, units := bytes.Repeat([]byte{0}, 24), utf16.Encode([]rune(name))
		for _, unit := range units {
			entry = binary.LittleEndian.AppendUint16(entry, unit)
		}
		entry = append(entry, make([]byte, -len(entry)&7)...)
		if i < 2 {
			entry[0] = byte(len(entry))
		}
		entry[4], entry[8] = byte(2*len(units)), byte(10*i)
		list = append(list, entry...)
	}
	require.Equal(t, []Stream{{"Zone.Identifier", 10}, {"é", 20}}, parseStreams(list))
	for length := range list {
		require.LessOrEqual(t, len(parseStreams(list[:length])), 2)
	}
}

func TestOnWindowsAMalformedDescriptorIsRefused(t *testing.T) {
	whole := binaryOf(t, "O:BAG:SYD:P(A;;FA;;;SY)")
	_, err := ParseSecurity(whole)
	require.NoError(t, err)
	for length := range len(whole) {
		_, err := ParseSecurity(whole[:length])
		require.Error(t, err, length)
	}
}

func TestOnWindowsAttributesAndTimesAreSet(t *testing.T) {
	path, file := newFile(t)
	modified := time.Date(2031, 2, 3, 4, 5, 6, 700, time.UTC)
	require.NoError(t, SetModified(file, modified))
	require.ErrorContains(t, SetAttributes(path, "hidden,sticky"), "sticky")
	for step, list := range []string{"hidden,readonly,system", "hidden", ""} {
		err := SetAttributes(path, list)
		if step == 1 && errors.Is(err, windows.ERROR_ACCESS_DENIED) {
			needtest.RealWindows(t) // without root, Wine does not open a read-only file to change its attributes
		}
		require.NoError(t, err)
		info, err := Stat(file)
		require.NoError(t, err)
		require.Equal(t, list, info.AttributeNames())
		require.True(t, modified.Equal(info.Modified), info.Modified)
	}
}

func TestOnWindowsAWriterIsSeen(t *testing.T) {
	path, file := newFile(t)
	require.False(t, MayHaveWriter(file))
	writer, err := Open(path, windows.GENERIC_WRITE)
	require.NoError(t, err)
	require.True(t, MayHaveWriter(file))
	require.NoError(t, writer.Close())
}

func TestOnWindowsADescriptorComesBackWhole(t *testing.T) {
	needtest.RealWindows(t)
	path, file := newFile(t)
	const stranger = "S-1-5-21-1-2-3-1001"
	const sddl = "O:" + stranger + "G:SYD:AI(D;;FW;;;BG)(A;ID;FA;;;BA)(A;ID;FR;;;" + stranger + ")S:AI(AU;FA;FR;;;WD)"
	require.NoError(t, SetSecurity(path, binaryOf(t, sddl)))
	saved, err := Security(file)
	require.NoError(t, err)
	descriptor, err := ParseSecurity(saved)
	require.NoError(t, err)
	require.Equal(t, sddl, descriptor.String())
}

func TestOnWindowsTheJournalShowsAWrite(t *testing.T) {
	needtest.RealWindows(t)
	path, file := newFile(t)
	volume, err := VolumeOf(file)
	require.NoError(t, err)
	require.True(t, volume.IsLocal())
	journal, err := volume.Journal()
	require.NoError(t, err)
	last, err := LastChange(file)
	require.NoError(t, err)
	require.Less(t, last, journal.Next)
	require.NoError(t, os.WriteFile(path, []byte("changed"), 0o600))
	last, err = LastChange(file)
	require.NoError(t, err)
	require.GreaterOrEqual(t, last, journal.Next)
}
