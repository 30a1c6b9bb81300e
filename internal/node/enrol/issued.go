package enrol

import (
	"context"
	"hash/fnv"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// ListIssued names the credentials and tokens that both sites should have. It leaves out those that one site records alone:
// recovery credentials, and those from the secrets file.
func ListIssued(_ context.Context, state rsm.Reader, _ *api.Empty) (*api.IssuedCredentials, error) {
	issued := new(api.IssuedCredentials)
	for _, r := range scan(state, func(r *api.Credential) bool { return r.Created != 0 && r.Recovery == nil }) {
		hash := fnv.New64a()
		hash.Write([]byte(r.Serial))
		issued.Digests = append(issued.Digests, hash.Sum64())
	}
	return issued, nil
}
