// Package fleet generates a hospital's machines and their nightly changes, in memory.
//
// The workload is frozen: a seed gives the same bytes and schedule in every
// release, and a golden test holds it to that.
package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
)

// Kind is a kind of machine.
type Kind struct {
	Name  string
	Count int
	// MeanBytes, in Files files, of which SharedFiles come from the common library.
	MeanBytes, Files, SharedFiles int
	Folders                       int
	// LeastChange and MostChange bound the share of its bytes that change each night.
	LeastChange, MostChange float64
	// MeanEdit is the usual length of one changed run of bytes.
	MeanEdit int
}

// The hospital's machines at full scale: 3 GB in all.
var (
	Laptops   = Kind{"laptop", 40_000, 30_000, 12, 4, 0, 0.01, 0.05, 600}
	Servers   = Kind{"server", 9_000, 120_000, 30, 10, 4, 0.01, 0.05, 1_200}
	Databases = Kind{"database", 3_000, 240_000, 2, 0, 0, 0.10, 0.40, 8_192}
)

const (
	// PatchNight is when half the laptops get the same new files.
	PatchNight = 3
	// libraryFiles is how many files each kind's machines draw their shared ones from.
	libraryFiles = 2_000
	// lockOneIn is how many backups there are for each that takes a seven-year lock.
	lockOneIn = 20
)

// Fleet is every machine, as it stands on one night.
type Fleet struct {
	Machines []*Machine
	seed     uint64
	night    int
}

// New generates the first night of the kinds, with each count multiplied by scale.
func New(seed uint64, scale float64, kinds ...Kind) *Fleet {
	f := &Fleet{seed: seed, night: 1}
	libraries := map[string][][]byte{}
	for k, kind := range kinds {
		libraries[kind.Name] = newLibrary(newRand(seed, forLibrary, k, 0), &kind)
		for n := range max(1, int(math.Round(float64(kind.Count)*scale))) {
			f.Machines = append(f.Machines, &Machine{
				Name: fmt.Sprintf("%s-%d-%05d", kind.Name, seed, n), Number: len(f.Machines), kind: &kind,
			})
		}
	}
	f.each(func(m *Machine) { m.populate(newRand(seed, forMachine, m.Number, 0), libraries[m.kind.Name]) })
	return f
}

func newLibrary(rng *rand.Rand, kind *Kind) [][]byte {
	if kind.SharedFiles == 0 {
		return nil
	}
	library := make([][]byte, libraryFiles)
	for i := range library {
		size := float64(kind.MeanBytes / kind.Files)
		if i >= everywhere { // a tail on these would decide the whole fleet's size
			size *= longTail(rng, 0.5)
		}
		library[i] = newContent(rng, 1+int(size))
	}
	return library
}

// Night returns the night that the machines stand at, from 1.
func (f *Fleet) Night() int { return f.night }

// Advance makes a day's changes on every machine.
func (f *Fleet) Advance() {
	f.night++
	var patch [][]byte
	if f.night == PatchNight {
		rng := newRand(f.seed, forPatch, 0, f.night)
		patch = [][]byte{newContent(rng, 5_000), newContent(rng, 3_000)}
	}
	f.each(func(m *Machine) {
		rng := newRand(f.seed, forChange, m.Number, f.night)
		m.change(rng, f.night)
		if m.kind.Name == Laptops.Name && rng.IntN(2) == 0 {
			for n, data := range patch {
				m.add(File{Path: fmt.Sprint("patch-", n), Data: data, Night: f.night, shared: true})
			}
		}
	})
}

// Turn is one machine's backup on one night.
type Turn struct {
	Machine *Machine
	Site    int
	Lock    bool
}

// Schedule returns the order in which tonight's backups start.
func (f *Fleet) Schedule() []Turn {
	rng := newRand(f.seed, forSchedule, 0, f.night)
	turns := make([]Turn, len(f.Machines))
	for i, m := range f.Machines {
		turns[i] = Turn{Machine: m, Site: m.Number % 2, Lock: rng.IntN(lockOneIn) == 0}
	}
	rng.Shuffle(len(turns), func(i, j int) { turns[i], turns[j] = turns[j], turns[i] })
	return turns
}

func (f *Fleet) each(visit func(*Machine)) {
	var group sync.WaitGroup
	for some := range slices.Chunk(f.Machines, 1+len(f.Machines)/(8*runtime.GOMAXPROCS(0))) {
		group.Go(func() {
			for _, m := range some {
				visit(m)
			}
		})
	}
	group.Wait()
}
