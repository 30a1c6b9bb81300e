package cases

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A redaction from below level 4, or one with too many runs, does not log what it removed. Only its copy then shows which
// files another history's copy must lose. So it is neither erased nor expired until that one has lost them.
// This keeps nothing for longer than it would stay anyway, since it is redacted down to files that the other has too.

// surpluses remembers of pairs of copies whether the first has files that the second lacks. Expiry asks again and again.
type surpluses struct {
	mu    sync.Mutex
	known map[[2]vault.BackupID]bool
}

// maxSurpluses bounds the pairs that are remembered.
const maxSurpluses = 1 << 14

// checkNoWitness fails as Locked if a redacted copy must stay. Each site judges that, since either may be the first to list both.
func (s *service) checkNoWitness(ctx context.Context, b *catalog.Backup) error {
	var rivals []*catalog.Backup
	s.Log.View(func(r rsm.Reader) { rivals = catalog.UntracedRivals(r, b) })
	for _, rival := range rivals {
		switch has, err := s.hasSurplus(ctx, rival, b); {
		case vault.KindOf(err) == vault.Damaged: // no redaction could follow
		case err != nil:
			return vault.Rekind(vault.Unavailable, err)
		case has:
			return vault.Errorf(vault.Locked, "backup %s must stay until backup %s has lost the files that were redacted from it, "+
				"which happens once that one is neither locked nor held: they are two histories' copies of one backup", b.ID(), rival.ID())
		}
	}
	return nil
}

func (s *service) hasSurplus(ctx context.Context, own, other *catalog.Backup) (bool, error) {
	pair := [2]vault.BackupID{own.ID(), other.ID()}
	s.surpluses.mu.Lock()
	has, known := s.surpluses.known[pair]
	s.surpluses.mu.Unlock()
	if known {
		return has, nil
	}
	paths, err := s.surplus(ctx, own, other)
	return len(paths) > 0, err
}

func (m *surpluses) note(own, other *catalog.Backup, has bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.known == nil || len(m.known) == maxSurpluses {
		m.known = map[[2]vault.BackupID]bool{}
	}
	m.known[[2]vault.BackupID{own.ID(), other.ID()}] = has
}
