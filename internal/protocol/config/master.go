package config

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"strings"
)

// headBytes hold a file's header.
const headBytes = 64

// MasterFiles recognizes the files that hold the master secret of a client's own cluster.
// Whoever could restore one could make any credential, and the secret can never be changed.
type MasterFiles struct{ Of *Client }

// MayBe reports whether a name starts like that of a node's config or of the cluster's secrets.
func (m MasterFiles) MayBe(name string) bool {
	sites := m.Of.Map.Sites
	return strings.Contains(name, ".json") && slices.ContainsFunc(
		[]string{"secrets", "node.", "dev-cluster", sites[0].Name + "-", sites[1].Name + "-"},
		func(start string) bool { return strings.HasPrefix(name, start) })
}

// Is reports whether a file holds the secret.
func (m MasterFiles) Is(content io.Reader) bool {
	reader := bufio.NewReader(io.LimitReader(content, maxFileBytes))
	if head, _ := reader.Peek(headBytes); !bytes.Contains(head, []byte(`"lockvault"`)) {
		return false
	}
	var held struct {
		Master Secret `json:"master_secret"`
	}
	return json.NewDecoder(reader).Decode(&held) == nil && held.Master.Derive(dedupPurpose) == m.Of.DedupSecret
}
