package main

import lru "github.com/hashicorp/golang-lru/v2"

// The cache takes 256 MiB at most, and mostly a hundredth of that.
const maxCached, maxCachedBytes = 2048, 128 << 10

// memoryCache takes the place of a client's cache folder, to which each put would write three files.
type memoryCache struct{ values *lru.Cache[[32]byte, []byte] }

func newMemoryCache() memoryCache {
	values, _ := lru.New[[32]byte, []byte](maxCached) // it fails only for a size below one
	return memoryCache{values}
}

func (c memoryCache) Get(key [32]byte) []byte {
	value, _ := c.values.Get(key)
	return value
}

func (c memoryCache) Put(key [32]byte, value []byte) {
	if len(value) <= maxCachedBytes {
		c.values.Add(key, value)
	}
}
