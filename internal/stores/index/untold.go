package index

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/summed"
)

// A node that stops in good order keeps the nudges that it owes in a file, which docs/formats/index.md describes.
// Without it, a cluster that stopped just after a backup could lack that backup's entries, and not know.
const (
	untoldFile    = "untold"
	untoldVersion = 1
	untoldLimit   = 16 << 20
)

// The bits of a nudge's last byte. All but the first are of format level 4.
const (
	soleBit      = 1 << iota
	dropsBit     // drops were missed
	onlyDropsBit // and nothing else was
)

func (w missedWrite) appendNudge(rows []byte) []byte {
	var bits byte
	if w.sole {
		bits |= soleBit
	}
	if w.drops != 0 {
		if bits |= dropsBit; w.since == whole {
			bits |= onlyDropsBit
		}
	}
	return append(binary.BigEndian.AppendUint64(append(rows, w.id[:]...), uint64(w.anySince())), bits)
}

func gapIn(nudge []byte) gap {
	since, bits := int64(binary.BigEndian.Uint64(nudge[idBytes:])), nudge[len(nudge)-1]
	missed := gap{since: since, sole: bits&soleBit != 0}
	if bits&dropsBit != 0 {
		missed.drops = since
	}
	if bits&onlyDropsBit != 0 {
		missed.since = whole
	}
	missed.kept = missed.since == whole
	return missed
}

func (s *Service) saveUntold() error {
	untold := s.missed.take()
	if len(untold) == 0 {
		return nil
	}
	body := []byte{untoldVersion}
	for to, w := range untold {
		body = w.appendNudge(append(body, byte(to.site)))
	}
	return summed.Write(s.disk, s.dir, untoldFile, body)
}

func (s *Service) loadUntold() error {
	body, err := summed.Read(s.disk, s.dir, untoldFile, untoldLimit)
	if err != nil || len(body) == 0 {
		return err
	}
	size := 1 + opNudge.rowBytes()
	if body[0] != untoldVersion || (len(body)-1)%size != 0 {
		return errNewerFormat
	}
	for row := range slices.Chunk(body[1:], size) {
		s.noteMissed(vault.Site(row[0]%vault.Sites), row[1:], gapIn(row[1:]))
	}
	if err := s.disk.Remove(s.disk.PathJoin(s.dir, untoldFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
