package disk

import (
	"iter"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Saver carries out a plan. Hole, Zeros, Read and Keep together cover the disk, in order.
type Saver interface {
	Hole(length int64)
	// Zeros takes a range that the disk reports as zero, with no proof. It must be read.
	Zeros(offset, length int64)
	Read(offset, length int64)
	// Keep takes one of the parent's chunks, for which CanKeep has held.
	Keep(tree.Extent)
	CanKeep(tree.Extent) bool
	// Check must fail the backup unless the disk has the bytes of one of the parent's chunks or holes.
	Check(offset int64, old tree.Extent)
}

// A disk is sampled in about sampleRegions regions. Smaller ones would cost a seek for too little.
const sampleRegions, leastRegionBytes, mostRegionBytes = 4096, 64 << 10, 4 << 20

// content is what is known of a range's bytes.
type content int

const (
	anyBytes content = iota
	reportedZeros
	provedZeros
)

type run struct {
	content content
	length  int64
}

type planner struct {
	disk  Reader
	saver Saver
	ahead []Extent // as reported, from offset on
	// offset is how far the reports have been used.
	offset int64
	// run is alike ranges that end at planned, and that the saver has yet to hear of.
	run     run
	planned int64
}

// PlanWhole has all of a disk read, but for what it proves to be zero.
func PlanWhole(disk Reader, saver Saver) error {
	p := planner{disk: disk, saver: saver}
	err := p.walk(disk.Size(), p.renew)
	p.flush()
	return err
}

// Plan has a disk's dirty ranges read, each widened to whole chunks of the parent, whose other chunks are kept.
// Those that the round has are checked. So is every clean range that has turned zero, or has stopped being so.
func Plan(disk Reader, parent iter.Seq2[tree.Extent, error], round source.Round, saver Saver) error {
	p := planner{disk: disk, saver: saver}
	region := min(max(disk.Size()/sampleRegions, leastRegionBytes), mostRegionBytes)
	for old, err := range parent {
		switch {
		case err != nil:
		case old.IsHole():
			err = p.walk(old.Length, p.overHole)
		default:
			err = p.overChunk(old, round.HasNumber(uint32(p.offset/region)))
		}
		if err != nil {
			return err
		}
	}
	p.flush()
	return nil
}

func (p *planner) overHole(now Extent) {
	if now.Clean && now.Zero { // the parent has proved these
		p.extend(provedZeros, now.Length)
		return
	}
	if now.Clean {
		p.saver.Check(p.planned, tree.Extent{Length: now.Length})
	}
	p.renew(now)
}

func (p *planner) overChunk(old tree.Extent, sampled bool) error {
	parts, clean, zero := make([]Extent, 0, 8), true, false
	err := p.walk(old.Length, func(now Extent) {
		parts, clean, zero = append(parts, now), clean && now.Clean, zero || now.Zero
	})
	if err != nil {
		return err
	}
	if clean && (sampled || zero) {
		p.saver.Check(p.planned, old)
	}
	if clean && !zero && p.saver.CanKeep(old) {
		p.flush()
		p.saver.Keep(old)
		p.planned += old.Length
		return nil
	}
	for _, now := range parts {
		p.renew(now)
	}
	return nil
}

// walk visits the disk's reports of its next bytes.
func (p *planner) walk(length int64, visit func(Extent)) (err error) {
	for length > 0 {
		if len(p.ahead) == 0 {
			p.ahead, err = p.disk.Extents(p.offset)
			if err != nil {
				return err
			}
		}
		now := p.ahead[0]
		now.Length = min(now.Length, length)
		p.ahead[0].Length, p.offset, length = p.ahead[0].Length-now.Length, p.offset+now.Length, length-now.Length
		if p.ahead[0].Length == 0 {
			p.ahead = p.ahead[1:]
		}
		visit(now)
	}
	return nil
}

// renew takes the next range from the disk.
func (p *planner) renew(now Extent) {
	switch {
	case !now.Zero:
		p.extend(anyBytes, now.Length)
	case p.disk.ProvesZeros():
		p.extend(provedZeros, now.Length)
	default:
		p.extend(reportedZeros, now.Length)
	}
}

// extend joins neighbours, so that they are cut into chunks as one.
func (p *planner) extend(with content, length int64) {
	if with != p.run.content {
		p.flush()
	}
	p.run, p.planned = run{with, p.run.length + length}, p.planned+length
}

func (p *planner) flush() {
	switch length := p.run.length; {
	case length == 0:
	case p.run.content == provedZeros:
		p.saver.Hole(length)
	case p.run.content == reportedZeros:
		p.saver.Zeros(p.planned-length, length)
	default:
		p.saver.Read(p.planned-length, length)
	}
	p.run.length = 0
}
