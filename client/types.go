package client

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

type (
	// BackupID names a backup. Its text is 32 hexadecimal digits.
	BackupID = vault.BackupID
	// Span is a length of time: calendar years, then a duration. The zero Span means none.
	Span = human.Span
	// Kind says what an error means for the caller. errors.Is(err, kind) tests for it.
	Kind = vault.Kind
	// Config is a credential, and all that is needed to reach the cluster with it.
	Config = config.Client
	// Cache keeps encrypted parts of trees, and the cluster's map. It may lose or
	// spoil any of them, which costs only time.
	Cache = cache.Cache
	// CacheFolder is a Cache of bounded size that many processes can share.
	CacheFolder = cache.Folder
	// NoCache is a Cache that keeps nothing.
	NoCache = cache.None
	// Network makes the connections that TLS runs over.
	Network = wire.Network
)

// The kinds of error.
const (
	Failed      = vault.Failed      // nothing was made or changed
	Invalid     = vault.Invalid     // the request itself is wrong
	Locked      = vault.Locked      // refused because of a lock or a legal hold
	NotFound    = vault.NotFound    // never existed, erased or expired
	Unavailable = vault.Unavailable // nothing changed and nothing will: try again
	Unknown     = vault.Unknown     // the request may or may not take effect
	Incomplete  = vault.Incomplete  // committed, but some files could not be read
	Denied      = vault.Denied      // the credential may not do that
	Full        = vault.Full        // no space or quota left
	Busy        = vault.Busy        // nothing changed: try again after a pause
	Damaged     = vault.Damaged     // stored bytes are missing or fail their checks
	OneSite     = vault.OneSite     // done at one site only; the other gets it when it returns
)

// KindOf returns an error's kind: 0 for nil, and Failed if it has none.
func KindOf(err error) Kind { return vault.KindOf(err) }

// ParseBackupID reads a backup's whole ID.
func ParseBackupID(text string) (_ BackupID, failure error) {
	defer giveKind(&failure)
	return vault.ParseBackupID(text)
}

// ParseSpan reads a length of time such as "90s", "10min", "36h", "30d", "6mo" or "7y". It refuses "6m".
func ParseSpan(text string) (_ Span, failure error) {
	defer giveKind(&failure)
	return human.ParseSpan(text)
}

// LoadConfig reads a config file.
func LoadConfig(path string) (_ *Config, failure error) {
	defer giveKind(&failure)
	return config.LoadClient(path)
}
