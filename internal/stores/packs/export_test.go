package packs

import (
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	MaxFlushBytes = maxFlushBytes
	CacheLife     = cacheLife
)

func (s *Service) Sending() *semaphore.Weighted { return s.sending }

func (s *Service) Sharing() sync.Locker { return &s.shared.mu }
