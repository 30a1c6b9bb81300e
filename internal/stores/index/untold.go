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

func (w missedWrite) appendNudge(rows []byte) []byte {
	rows = binary.BigEndian.AppendUint64(append(rows, w.id[:]...), uint64(w.since))
	if w.sole {
		return append(rows, 1)
	}
	return append(rows, 0)
}

func gapIn(nudge []byte) gap {
	since := int64(binary.BigEndian.Uint64(nudge[idBytes:]))
	return gap{since: since, sole: nudge[len(nudge)-1] != 0, kept: since == whole}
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
