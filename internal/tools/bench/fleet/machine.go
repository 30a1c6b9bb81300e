package fleet

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
)

// everywhere is how many of the library's files are on nearly every machine.
const everywhere = 2

// Machine is one source.
type Machine struct {
	Name   string
	Number int    // its place in the fleet
	Files  []File // sorted by path
	kind   *Kind
}

// File is one regular file.
type File struct {
	Path   string // at most one folder deep
	Data   []byte
	Inode  uint64
	Night  int // when it last changed
	shared bool
}

func (m *Machine) populate(rng *rand.Rand, library [][]byte) {
	kind := m.kind
	var picks []int
	for len(picks) < kind.SharedFiles {
		pick := everywhere + int(float64(len(library)-everywhere)*math.Pow(rng.Float64(), 3))
		if len(picks) < everywhere && rng.IntN(20) != 0 {
			pick = len(picks)
		}
		if !slices.Contains(picks, pick) {
			picks = append(picks, pick)
			m.add(File{Path: m.path(rng, "lib", pick), Data: library[pick], Night: 1, shared: true})
		}
	}
	meanFile := float64(kind.MeanBytes/kind.Files) * longTail(rng, 0.7)
	for n := range kind.Files - kind.SharedFiles {
		m.add(File{Path: m.path(rng, "data", n), Data: newContent(rng, 1+int(meanFile*longTail(rng, 0.8))), Night: 1})
	}
}

func (m *Machine) path(rng *rand.Rand, stem string, n int) string {
	if m.kind.Folders == 0 {
		return fmt.Sprintf("%s-%04d", stem, n)
	}
	return fmt.Sprintf("dir%d/%s-%04d", rng.IntN(m.kind.Folders), stem, n)
}

func (m *Machine) add(file File) {
	file.Inode = uint64(100 + len(m.Files))
	at, _ := m.find(file.Path)
	m.Files = slices.Insert(m.Files, at, file)
}

// Bytes returns the sum of the files' sizes.
func (m *Machine) Bytes() (total int) {
	for _, file := range m.Files {
		total += len(file.Data)
	}
	return total
}

// change rewrites the night's share of the bytes, in runs that do not overlap.
// Outside databases, one edit in four also inserts a little, which shifts what follows.
func (m *Machine) change(rng *rand.Rand, night int) {
	var own []*File
	ownBytes := 0
	for i := range m.Files {
		if file := &m.Files[i]; !file.shared {
			own, ownBytes = append(own, file), ownBytes+len(file.Data)
		}
	}
	changed := min(ownBytes, 1+int(float64(m.Bytes())*between(rng, m.kind.LeastChange, m.kind.MostChange)))
	edits := 1 + changed/m.kind.MeanEdit
	// Each edit falls in its own stretch of the files, laid end to end.
	stretch, length := ownBytes/edits, max(1, changed/edits)
	for edit := edits - 1; edit >= 0; edit-- {
		from := edit*stretch + rng.IntN(stretch-length+1)
		to := from + length
		for _, file := range own {
			size := len(file.Data)
			if from < size && to > 0 {
				at := max(from, 0)
				fill(rng, file.Data[at:min(to, size)])
				if m.kind.SharedFiles > 0 && rng.IntN(4) == 0 {
					file.Data = slices.Insert(slices.Clip(file.Data), at, newContent(rng, 1+rng.IntN(40))...)
				}
				file.Night = night
			}
			from, to = from-size, to-size
		}
	}
}

// Digest sums up a set of files, whatever order they are added in.
type Digest [sha256.Size]byte

// Add takes in one file's path and bytes.
func (d *Digest) Add(path string, data io.Reader) (int64, error) {
	content := sha256.New()
	size, err := io.CopyBuffer(content, data, make([]byte, 4<<10))
	for i, b := range sha256.Sum256(append(content.Sum(nil), path...)) {
		d[i] += b
	}
	return size, err
}

// Digest sums up the machine's files as they are now.
func (m *Machine) Digest() (d Digest) {
	for _, file := range m.Files {
		_, _ = d.Add(file.Path, bytes.NewReader(file.Data)) // memory does not fail
	}
	return d
}
