package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A flaw is metadata that an entry lacks though its content is restored. The restore goes on, and then fails.
// What only root may set is no flaw for an ordinary user, whose files are meant to be their own.

func isRoot() bool { return os.Geteuid() == 0 }

func (j *job) noteOwnerFlaw(e *tree.Entry, why error) {
	if isRoot() {
		j.noteFlaw(e, why)
	}
}

func (j *job) noteRefusal(e *tree.Entry, why error) {
	if isRoot() || !errors.Is(why, fs.ErrPermission) {
		j.noteFlaw(e, why)
	}
}

func (j *job) noteFlaw(e *tree.Entry, why error) {
	if errors.Is(why, syscall.EROFS) { // the top of a read-only mount, for which the backup has nothing
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.firstFlaw == nil {
		j.firstFlaw = fmt.Errorf("%q: %v", cmp.Or(e.Path, "."), why)
	}
}

func (j *job) flawVerdict() error {
	if j.firstFlaw == nil {
		return nil
	}
	return fmt.Errorf("%w some owners, modes, times or attributes, such as those of %w", ErrPathsMissed, j.firstFlaw)
}
