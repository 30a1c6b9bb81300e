//go:build !linux

package fusefs

import (
	"context"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Serve works only on Linux.
func Serve(context.Context, *client.Client, string, Options) error {
	return vault.Errorf(vault.Failed, "backups can be mounted only on Linux: use restore, cat or nbd here")
}
