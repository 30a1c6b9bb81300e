//go:build !linux

package shard

const trialDirect = false

func (*writer) writeDirect([]byte, int64) error { return nil }
