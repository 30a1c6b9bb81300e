package objects

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Each part of a multipart upload was cut by itself. So its last chunk ends where the part does, and its first few start
// where the whole object's would not. Those few are read and cut again, until a cut falls where one of the part's did:
//
//	the parts     ...|a   |b ||  |c    |d   |...
//	the object    ...|a   |b     |c    |d   |...
//
// The object then has the chunks that a backup of the same bytes would have, whatever the size of its parts.

const (
	// maxSeamChunks of a part are cut again at most. Cuts never fall into step in a run of equal bytes, which takes no room anyway.
	maxSeamChunks = 64
	// seamChunksAtOnce mostly suffice.
	seamChunksAtOnce = 3
)

// stretches returns the bytes of some objects, end to end.
func (b *Bucket) stretches(parts []*api.StoredObject) (all []backup.StretchMaker) {
	var carried chan []byte
	for i, part := range parts {
		j := &joiner{bucket: b, part: part, carryIn: carried}
		if i < len(parts)-1 {
			j.carryOut = make(chan []byte, 1)
		}
		all, carried = append(all, j.stretch), j.carryOut
	}
	return all
}

// joiner makes a stretch of one part. It takes the last chunk of the part before, and leaves its own to the next.
type joiner struct {
	bucket            *Bucket
	part              *api.StoredObject
	carryIn, carryOut chan []byte // nil at the object's ends
}

func (j *joiner) stretch(ctx context.Context, cutter *chunk.Cutter) (*backup.Stretch, error) {
	f, err := j.bucket.open(ctx, j.part)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s := new(backup.Stretch)
	for extent, err := range f.Extents(f.Context(), f.entry.Content) {
		if err == nil && extent.IsHole() {
			err = vault.Errorf(vault.Failed, "backup %s has holes, which no S3 endpoint has written", f.ID())
		}
		if err != nil {
			return nil, f.Finish(err)
		}
		s.Stored = append(s.Stored, extent.Pointer)
	}
	s.Read = j.reread(s.Stored)
	if j.carryOut != nil {
		kept := max(len(s.Stored)-1, 0)
		last, err := f.chunks(s.Stored[kept:])
		if err != nil {
			return nil, f.Finish(err)
		}
		s.Stored = s.Stored[:kept]
		j.carryOut <- slices.Concat(last...)
	}
	if j.carryIn != nil {
		select {
		case carried := <-j.carryIn:
			err = cutSeam(s, carried, cutter, f.chunks)
		case <-ctx.Done():
		}
	}
	return s, f.Finish(err)
}

// cutSeam puts some bytes before a stretch, and cuts them with as many of its chunks as it takes.
func cutSeam(s *backup.Stretch, uncut []byte, cutter *chunk.Cutter, read func([]vault.Pointer) ([][]byte, error)) (err error) {
	var ahead [][]byte
	for taken := 0; len(uncut) > 0; {
		if length := cutter.Next(uncut); length > 0 {
			s.Fresh, uncut = append(s.Fresh, uncut[:length:length]), uncut[length:]
			continue
		}
		if len(s.Stored) == 0 || taken == maxSeamChunks {
			s.Fresh = append(s.Fresh, uncut)
			break
		}
		if len(ahead) == 0 {
			if ahead, err = read(s.Stored[:min(len(s.Stored), seamChunksAtOnce+taken)]); err != nil {
				return err
			}
		}
		uncut, ahead, s.Stored = append(uncut, ahead[0]...), ahead[1:], s.Stored[1:]
		taken++
	}
	return nil
}

// reread opens the part again for each call, since the index seldom fails to find a chunk.
func (j *joiner) reread(stored []vault.Pointer) tree.Fetch {
	var refs map[vault.ChunkKey]vault.Ref
	return func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		if refs == nil {
			refs = make(map[vault.ChunkKey]vault.Ref, len(stored))
			for _, p := range stored {
				refs[p.Key] = p.Ref
			}
		}
		for i := range pointers {
			pointers[i].Ref = refs[pointers[i].Key]
		}
		f, err := j.bucket.open(ctx, j.part)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		chunks, err := f.chunks(pointers)
		return chunks, f.Finish(err)
	}
}

// chunks returns the plain bytes of some of the file's.
func (f *file) chunks(pointers []vault.Pointer) ([][]byte, error) {
	wants := make([]fetch.Want, len(pointers))
	for i, p := range pointers {
		wants[i] = fetch.Want{Ref: p.Ref, Size: p.Size}
	}
	sealed, err := f.Fetch(wants)
	if err != nil {
		return nil, err
	}
	defer sealed.Release()
	plain := make([][]byte, len(pointers))
	for i := range pointers {
		if plain[i], err = sealed.Open(f.Context(), nil, &pointers[i]); err != nil {
			return nil, err
		}
	}
	return plain, nil
}
