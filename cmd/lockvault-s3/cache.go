package main

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
)

// The cache takes 256 MiB at most, and mostly a hundredth of that.
const maxCached, maxCachedBytes = 2048, 128 << 10

// memoryCache takes the place of a client's cache folder, to which each put would write three files.
// Only the cluster's map goes to that folder, since after a restart the nodes in the config may all have been replaced.
type memoryCache struct {
	values *lru.Cache[[32]byte, []byte]
	mapKey [32]byte
	folder cache.Cache
}

func newMemoryCache(of *client.Config) memoryCache {
	values, _ := lru.New[[32]byte, []byte](maxCached) // it fails only for a size below one
	return memoryCache{values, remote.MapKey(of.Map), cache.ForUser()}
}

func (c memoryCache) Get(key [32]byte) []byte {
	if key == c.mapKey {
		return c.folder.Get(key)
	}
	value, _ := c.values.Get(key)
	return value
}

func (c memoryCache) Put(key [32]byte, value []byte) {
	if key == c.mapKey {
		c.folder.Put(key, value)
	} else if len(value) <= maxCachedBytes {
		c.values.Add(key, value)
	}
}
