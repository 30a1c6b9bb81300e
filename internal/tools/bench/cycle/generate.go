package cycle

import (
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// shape describes a store. Each crowd of sources has packs of its own in random cells, cut
// into runs of slots. A run is used by one source from one night to a later one; the backups of
// night 0 have expired, so the runs that only they used are garbage.
type shape struct {
	nights, crowd, packsPerCrowd int
	meanPackSlots, meanRunSlots  int
	// changedOneIn is how many runs there are for each that a given night replaces.
	changedOneIn int
	// Each source also uses pieces of a library that all share, a few packs of it far more than the rest.
	sharedPerSource int
}

var (
	large = shape{nights: 5, crowd: 1, packsPerCrowd: 75, meanPackSlots: 512, meanRunSlots: 64, changedOneIn: 30, sharedPerSource: 25}
	// small has the proportions of a real store after fifteen nights of the nightly benchmark.
	small = shape{nights: 15, crowd: 16, packsPerCrowd: 21, meanPackSlots: 140, meanRunSlots: 9, changedOneIn: 22, sharedPerSource: 4}
)

const (
	libraryOneIn     = 100
	piecesPerShared  = 3
	lockedOneIn      = 20
	lockedFor        = 7 * site.Year
	firstPackOfFleet = 1 << 40
)

// store fills one site's logs, and remembers what cleanup should find.
type store struct {
	shape
	logs    []rsm.Log
	seed    uint64
	library []pack

	slots, packs, backups, garbage atomic.Uint64
	// garbageSum adds up a hash of each pack's garbage slots.
	garbageSum atomic.Uint64
	hashSeed   maphash.Seed
}

type pack struct {
	id    vault.PackID
	slots int
}

func (s *store) hash(id vault.PackID, slots refset.Slots) uint64 {
	if slots.Empty() {
		return 0
	}
	return maphash.Bytes(s.hashSeed, slots.Append(id[:]))
}

func (s *store) generate(ctx context.Context, slots uint64) error {
	packs := int(slots/uint64(s.meanPackSlots)) + 1
	rng, whole := rand.New(rand.NewPCG(s.seed, 0)), refset.Set{}
	for number := range packs/libraryOneIn + 1 {
		p, err := s.register(ctx, rng, uint64(number))
		if err != nil {
			return err
		}
		s.library, whole[p.id] = append(s.library, p), refset.Slots(nil).WithRange(0, p.slots)
	}
	// The image that the library came from.
	for cell, share := range whole.ByCell() {
		if err := s.commit(ctx, vault.NewBackupID(cell, east.Other(), 0, 0), "library", share, true); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	var crowds atomic.Uint64
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() (err error) {
			for err == nil && s.slots.Load() < slots {
				if err = ctx.Err(); err == nil {
					err = s.addCrowd(ctx, crowds.Add(1))
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (s *store) register(ctx context.Context, rng *rand.Rand, number uint64) (pack, error) {
	cell := rng.IntN(len(s.logs))
	p := pack{vault.NewPackID(vault.CellID(cell), int64(number), rng.Uint64()), s.meanPackSlots/4 + rng.IntN(s.meanPackSlots*3/2+1)}
	stripe := &packdir.Stripe{Nodes: []uint32{1, 2, 3, 4, 5, 6}, DataShards: vault.PackDataShards, ParityShards: vault.PackParityShards}
	record := &packdir.Pack{Id: p.id[:], Slots: uint32(p.slots), Bytes: 4 << 20, Stripe: stripe}
	s.slots.Add(uint64(p.slots))
	s.packs.Add(1)
	_, err := (&packdir.Command{Register: &packdir.Register{Pack: record}}).Propose(ctx, s.logs[cell])
	return p, err
}

// addCrowd adds one crowd's packs, and its sources' backups of nights 1 and later.
func (s *store) addCrowd(ctx context.Context, number uint64) error {
	rng := rand.New(rand.NewPCG(s.seed, number))
	backups := make([][]refset.Set, s.crowd) // by source and night
	for source := range backups {
		shared := s.sharedRefs(rng)
		for range s.nights + 1 {
			backups[source] = append(backups[source], shared.Clone())
		}
	}
	for i := range uint64(s.packsPerCrowd) {
		p, err := s.register(ctx, rng, firstPackOfFleet+number*uint64(s.packsPerCrowd)+i)
		if err != nil {
			return err
		}
		s.scatter(rng, p, backups)
	}
	for i, own := range backups {
		source := number*uint64(s.crowd) + uint64(i)
		cell, locked := vault.CellID(rng.IntN(len(s.logs))), rng.IntN(lockedOneIn) == 0
		for night := 1; night <= s.nights; night++ {
			id := vault.NewBackupID(cell, east.Other(), int64(night), source)
			if err := s.commit(ctx, id, fmt.Sprint("source-", source), own[night], locked); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *store) sharedRefs(rng *rand.Rand) refset.Set {
	shared := refset.Set{}
	for range s.sharedPerSource {
		popularity := rng.Float64()
		p := s.library[int(popularity*popularity*popularity*float64(len(s.library)))]
		for range piecesPerShared {
			from := rng.IntN(p.slots)
			shared[p.id] = shared[p.id].WithRange(from, min(p.slots, from+1+rng.IntN(s.meanRunSlots)))
		}
	}
	return shared
}

// scatter gives each run of a pack to a source, for the nights that use it.
func (s *store) scatter(rng *rand.Rand, p pack, crowd [][]refset.Set) {
	written := 0
	if draw := rng.IntN(s.changedOneIn); draw <= s.nights {
		written = draw
	}
	var garbage refset.Slots
	for from := 0; from < p.slots; {
		to, night := min(p.slots, from+1+rng.IntN(2*s.meanRunSlots)), written
		backups := crowd[0]
		if len(crowd) > 1 {
			backups = crowd[rng.IntN(len(crowd))]
		}
		for ; night == written || night <= s.nights && rng.IntN(s.changedOneIn) > 0; night++ {
			backups[night][p.id] = backups[night][p.id].WithRange(from, to)
		}
		if night == 1 {
			garbage = garbage.WithRange(from, to)
		}
		from = to
	}
	s.garbage.Add(uint64(garbage.Len()))
	s.garbageSum.Add(s.hash(p.id, garbage))
}

// commit files a backup as its twin does, which takes one command.
func (s *store) commit(ctx context.Context, id vault.BackupID, source string, refs refset.Set, locked bool) error {
	backup := &catalog.Backup{Source: source, Files: 1, Wraps: []*catalog.Wrap{{}, {}}}
	if locked {
		backup.Lock = &catalog.Period{Until: lockedFor.Milliseconds(), Length: int64(lockedFor)}
	}
	decide := &catalog.Decide{
		Intent: &catalog.Intent{Action: catalog.Action_COMMIT, Sequence: 1}, Backup: backup, Refs: &catalog.Parts{Last: refs.Encode()},
	}
	s.backups.Add(1)
	command := &catalog.Command{Id: id[:], Op: &catalog.Command_Decide{Decide: decide}}
	_, err := s.logs[id.Cell()].Propose(ctx, rsm.Catalog, command.Encode())
	return err
}
