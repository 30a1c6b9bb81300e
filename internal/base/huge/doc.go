// Package huge gets huge pages for a node's heap.
package huge
