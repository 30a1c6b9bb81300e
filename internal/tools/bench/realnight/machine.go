package realnight

import (
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

type kind struct {
	name  string
	count int
	// bytes is what all its machines hold at full scale.
	bytes int64
}

var (
	fileServers = kind{"files", 24, 4 << 30}
	images      = kind{"image", 24, 9 << 30}
	dumps       = kind{"dump", 16, 3 << 30}
)

const (
	meanFileBytes  = 256 << 10
	filesPerFolder = 40
	// Each night rewrites this share of a machine's bytes, in runs of up to so many pages.
	leastChange, mostChange = 0.01, 0.03
	mostRunPages            = 31
)

var firstDay = time.Date(2020, time.January, 1, 12, 0, 0, 1, time.UTC)

type file struct {
	path string // at most one folder deep
	content
	night int // when it last changed
}

// machine is one source as it stands on one night. It never changes.
type machine struct {
	name   string
	number int
	kind   kind
	files  []file // sorted by path
	// written has the offset and length of each of the day's changes.
	written [][2]int64
}

func newRand(seed uint64, machine, night int) *rand.Rand {
	return rand.New(rand.NewPCG(seed, uint64(machine)<<20|uint64(night)))
}

// divide splits total into parts whose sizes have a long tail.
func divide(rng *rand.Rand, total int64, count int, sigma float64) []int64 {
	weights, sum := make([]float64, count), 0.0
	for i := range weights {
		weights[i] = math.Exp(sigma * rng.NormFloat64())
		sum += weights[i]
	}
	parts := make([]int64, count)
	for i, weight := range weights {
		parts[i] = 1 + int64(float64(total)*weight/sum)
	}
	return parts
}

// newMachines generates the first night, with every machine's size multiplied by scale.
func newMachines(seed uint64, scale float64) (all []*machine) {
	sizes := newRand(seed, 0, 0)
	for _, k := range []kind{fileServers, images, dumps} {
		for n, size := range divide(sizes, int64(float64(k.bytes)*scale), k.count, 0.8) {
			m := &machine{name: fmt.Sprintf("%s-%d-%02d", k.name, seed, n), number: len(all), kind: k}
			rng := newRand(seed, m.number, 1)
			if all = append(all, m); k != fileServers {
				m.files = []file{{k.name, newContent(rng, size), 1}}
				continue
			}
			for i, size := range divide(rng, size, 1+int(size/meanFileBytes), 1.8) {
				m.files = append(m.files, file{fmt.Sprintf("dir%04d/file%06d", i/filesPerFolder, i), newContent(rng, size), 1})
			}
		}
	}
	return all
}

// next returns the machine after a day's changes. An image's stay in place; the others' shift what follows.
func (m *machine) next(seed uint64, night int) *machine {
	rng, next := newRand(seed, m.number, night), *m
	next.files, next.written = slices.Clone(m.files), nil
	ends, total := make([]int64, len(m.files)), int64(0)
	for i := range m.files {
		total += m.files[i].size()
		ends[i] = total
	}
	for left := int64(float64(total) * (leastChange + (mostChange-leastChange)*rng.Float64())); left > 0; {
		place := rng.Int64N(total)
		f := &next.files[sort.Search(len(ends), func(i int) bool { return ends[i] > place })]
		length := min(int64(1+rng.IntN(mostRunPages))*pageBytes, f.size(), left)
		from, written := rng.Int64N(f.size()-length+1)/pageBytes*pageBytes, length
		if m.kind != images {
			written = max(1, length+rng.Int64N(pageBytes)-pageBytes/2)
		}
		f.content, f.night = f.replace(from, from+length, newContent(rng, written)), night
		next.written = append(next.written, [2]int64{from, written})
		left -= length
	}
	return &next
}

// input is the machine as a backup takes it: a dump is a stream.
func (m *machine) input() client.Input {
	if f := m.files[0]; m.kind == dumps {
		return client.Stream(f.path, io.NewSectionReader(f, 0, f.size()))
	}
	return client.FromFS(m)
}

func (m *machine) find(path string) (int, bool) {
	return slices.BinarySearchFunc(m.files, path, func(f file, path string) int { return strings.Compare(f.path, path) })
}

// ReadDir implements client.FS.
func (m *machine) ReadDir(dir string) (infos []client.FileInfo, _ error) {
	if dir != "" {
		dir += "/"
	}
	for i, _ := m.find(dir); i < len(m.files) && strings.HasPrefix(m.files[i].path, dir); i++ {
		f := &m.files[i]
		name, _, isFolder := strings.Cut(f.path[len(dir):], "/")
		changed := firstDay.AddDate(0, 0, f.night)
		switch {
		case !isFolder:
			infos = append(infos, client.FileInfo{Name: name, Mode: 0o644, Size: f.size(), ModTime: changed, ChangeTime: changed, Inode: uint64(1 + i)})
		case len(infos) == 0 || infos[len(infos)-1].Name != name:
			infos = append(infos, client.FileInfo{Name: name, Mode: fs.ModeDir | 0o755, ModTime: firstDay, ChangeTime: firstDay})
		}
	}
	return infos, nil
}

// Open implements client.FS.
func (m *machine) Open(path string) (io.ReaderAt, error) {
	if at, found := m.find(path); found {
		return m.files[at].content, nil
	}
	return nil, fs.ErrNotExist
}
