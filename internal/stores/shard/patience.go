package shard

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// LongestWrite is how long a patient writer waits for a pack's shards.
const LongestWrite = 2 * time.Minute

type patientKey struct{}

// Patiently returns a context under which a Write may take LongestWrite.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

func writeTimeout(ctx context.Context) time.Duration {
	if ctx.Value(patientKey{}) != nil {
		return LongestWrite
	}
	return site.CallTimeout
}
