package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/disk"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxKept is how many of the parent's extents one step carries.
const maxKept = 1024

// zeroStepBytes is how much of a range that is reported as zero is judged at once.
const zeroStepBytes = 1 << 20

// Image is a disk, which is saved as the one file Job.StreamName.
type Image struct {
	disk.Reader
	// Name is the disk's path or address.
	Name string
	// Bitmap, if not "", names a dirty bitmap that has every write since the backup with the ID Since.
	Bitmap, Since string
	// TrustBitmap takes the caller's word that the bitmap belongs to that backup's disk.
	TrustBitmap bool
	// IsFlagged and Flag read and set the cluster's flag on a chain of this source: see api.Image.
	IsFlagged func(ctx context.Context, chain uint64) (bool, error)
	Flag      func(ctx context.Context, chain uint64) error
}

// Errors that end an attempt which goes by a bitmap. The next one reads everything.
type (
	missedWrite struct {
		chain  uint64
		offset int64
	}
	unreadableParent struct{ error }
)

func (m missedWrite) Error() string {
	return fmt.Sprintf("the disk differs from the last backup near byte %d, where its dirty bitmap shows no write", m.offset)
}

// RunImage is Run for a job with an Image.
func RunImage(ctx context.Context, job *Job) (*Result, error) {
	result, err := Run(ctx, job)
	missed, wrong := errors.AsType[missedWrite](err)
	if _, unreadable := errors.AsType[unreadableParent](err); !wrong && !unreadable {
		return result, err
	}
	warn := func(text string) {
		if job.Note != nil {
			job.Note(Note{Warning, job.Image.Name, text})
		}
	}
	warn("all of it is read, since " + err.Error())
	if wrong {
		const earlier = "the backups that the bitmap has made since the last full read may hold old bytes"
		if err := job.Image.Flag(ctx, missed.chain); err != nil {
			return nil, vault.NoEffect(err) // the next try takes the same samples
		}
		warn(earlier + ", and are now flagged as suspect")
	}
	job.Reread = true
	return Run(ctx, job)
}

// image adds a root folder with the disk as its one file.
func (p *pipeline) image(manifest *api.Manifest) error {
	if size := p.Image.Size(); size >= tree.MaxFileSize || size == 0 && !p.AllowEmpty {
		return p.Image.failure(fmt.Errorf("its size is %d bytes", size))
	}
	p.start() // a lone batch would split no chunk
	root := source.ImpliedFolder("")
	p.add(step{node: &root})
	s := &imageSaver{pipeline: p, next: step{node: p.streamNode(), file: &file{streamed: true, image: p.Image}}}
	old, origin := p.parent.find(p.StreamName), p.Image.Origin()
	s.before = p.parent.earlier(p.ctx, old)
	defer s.before.close()
	var err error
	if p.mayUseBitmap(old, origin) {
		round := source.NextRound(p.parent.image.RoundEnd, time.Since(p.parent.scanStarted))
		manifest.Image = &api.Image{Chain: p.parent.image.Chain, ByBitmap: true, RoundEnd: round.End()}
		err = s.byBitmap(old, round)
	} else {
		manifest.Image = &api.Image{Chain: rand.Uint64()}
		err = disk.PlanWhole(p.Image, s)
	}
	manifest.Image.Origin = origin.Digests()
	s.next.last = true
	s.addStep()
	return p.Image.failure(err)
}

// failure is the error of a backup whose disk has failed, or nil.
func (i *Image) failure(err error) error {
	if err == nil {
		return nil
	}
	return vault.Errorf(vault.Failed, "no backup was made of %s: %v", i.Name, err)
}

// mayUseBitmap tells the user if a bitmap that was asked for is of no use. old is the parent's file.
func (r *run) mayUseBitmap(old *tree.Entry, origin disk.Origin) bool {
	var doubt string
	switch image := r.Image; {
	case image.Bitmap == "" || r.Reread:
		return false
	case !image.HasBitmap():
		doubt = fmt.Sprintf("it has no dirty bitmap called %q", image.Bitmap)
	case r.parent.id == "" || !strings.EqualFold(r.parent.id, image.Since):
		doubt = fmt.Sprintf("%q is not the ID of the source's last usable backup (%s)", image.Since, cmp.Or(r.parent.id, "there is none"))
	case r.parent.image == nil || old == nil:
		doubt = "the last backup is not an image of that name"
	case old.Size != image.Size():
		doubt = "its size has changed"
	case !origin.Matches(r.parent.image.Origin):
		doubt = "the last backup was read from another file or server, and may be of a clone, or by release 0.6.0"
	case !image.TrustBitmap && !strings.Contains(strings.ToLower(image.Bitmap), strings.ToLower(r.parent.id)):
		doubt = "nothing shows that its dirty bitmap belongs to the last backup's disk: put that backup's ID in the bitmap's name, or give --trust-bitmap"
	default:
		switch flagged, err := image.IsFlagged(r.ctx, r.parent.image.Chain); {
		case err != nil:
			doubt = fmt.Sprintf("the cluster does not say whether its dirty bitmap has missed a write: %v", err)
		case flagged:
			doubt = "its dirty bitmap has missed a write"
		default:
			return true
		}
	}
	r.tell(Note{Warning, r.Image.Name, "all of it is read, since " + doubt})
	return false
}

// imageSaver turns a plan into steps. It is a disk.Saver.
type imageSaver struct {
	*pipeline
	*sampler
	before earlier
	next   step // gathers what is kept before the next read
}

func (s *imageSaver) byBitmap(old *tree.Entry, round source.Round) error {
	s.sampler = newSampler(s.run)
	defer s.wait()
	extents := func(yield func(tree.Extent, error) bool) {
		for part, err := range s.parent.lists(s.ctx, old) {
			if err != nil {
				s.fail(unreadableParent{fmt.Errorf("the last backup cannot be read: %v", err)})
				yield(tree.Extent{}, s.ctx.Err())
				return
			}
			for i := 0; part.Level == 0 && i < len(part.Extents); i++ {
				if !yield(part.Extents[i], s.ctx.Err()) {
					return
				}
			}
		}
	}
	return disk.Plan(s.Image, extents, round, s)
}

// Hole joins neighbours, so that an image's holes lie alike however they were proved.
func (s *imageSaver) Hole(length int64) {
	if kept := s.next.kept; len(kept) > 0 && kept[len(kept)-1].IsHole() {
		kept[len(kept)-1].Length += length
		s.walked += uint64(length)
	} else if length > 0 {
		s.Keep(tree.Extent{Length: length})
	}
}

func (s *imageSaver) CanKeep(old tree.Extent) bool { return !s.parent.isDuplicate(old) }

func (s *imageSaver) Keep(old tree.Extent) {
	s.next.kept, s.walked = append(s.next.kept, old), s.walked+uint64(old.Length)
	if len(s.next.kept) == maxKept {
		s.addStep()
	}
}

// Zeros saves a range as a hole as far as reading shows it to be one.
func (s *imageSaver) Zeros(offset, length int64) {
	var blank int64
	for end := offset + length; offset < end && s.ctx.Err() == nil; offset += zeroStepBytes {
		step := min(end-offset, zeroStepBytes)
		isBlank, err := disk.IsBlank(s.ctx, s.Image, offset, step)
		s.check(s.Image.failure(err))
		if isBlank {
			source.Pulse(s.ctx)
			blank += step
			continue
		}
		s.Hole(blank)
		s.Read(offset, step)
		blank = 0
	}
	s.Hole(blank)
}

func (s *imageSaver) Read(offset, length int64) {
	for end := offset + length; offset < end && s.ctx.Err() == nil; {
		s.next.offset, s.next.length, s.next.before = offset, int(min(end-offset, int64(s.room()))), s.before.at(offset)
		offset += int64(s.next.length)
		s.next.unfinished = offset < end
		s.addStep()
	}
}

func (s *imageSaver) addStep() {
	s.open.weight += pieceWeight * cap(s.next.kept)
	s.add(s.next)
	s.next = step{node: s.next.node, file: s.next.file}
}
