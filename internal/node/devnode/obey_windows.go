package devnode

import (
	"errors"
	"log/slog"

	"github.com/lockvault/lockvault/internal/protocol/config"
)

// ErrUnsupported says that this system cannot run a development cluster.
var ErrUnsupported = errors.New("a development cluster needs Linux or macOS")

// Obey refuses a development node, and does nothing for any other.
func Obey(node *config.Node, _ Controls, _ *slog.Logger) (stop func(), err error) {
	if node.Dev {
		return nil, ErrUnsupported
	}
	return func() {}, nil
}

// Look finds no node.
func Look(string) (Presence, error) { return Presence{}, ErrUnsupported }
