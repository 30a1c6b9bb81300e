//go:build !linux

package shard

import "github.com/cockroachdb/pebble/v2/vfs"

func dropFromCache(vfs.File, int64, int64) {}

func directly(vfs.File, func() error) error { return nil }
