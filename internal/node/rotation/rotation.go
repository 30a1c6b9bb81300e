// Package rotation changes the master secret while the cluster runs (R32). Each step is one change to the map, and
// comes only once every cell has the one before. So nothing is ever sealed under a secret that some cell lacks:
//
//  1. The map gets the new secret, sealed by each node for itself, and from then on admits only those nodes' keys.
//  2. The secret comes into force. Clients need its proof, or a place in the list of the certificates that it keeps.
//  3. The rotation is complete, once every cell has wrapped and sealed anew what it stores.
//
// An administrator asks for the first. The leader of the first site's cell 0 takes the others, in finish.go.
package rotation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/buckets"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

const (
	action = "secret-rotate"
	// nodesAtOnce bounds the calls to all of a cluster's nodes or cells.
	nodesAtOnce = 64
	// maxKept bounds the names in one request, and maxNamed the silent nodes in an error.
	maxKept, maxNamed = 16, 5
)

var sealCall = wire.NewMethod[SealRequest, site.Admission]("secret.seal", vault.RoleNode, wire.AnyStage)

// Config is what the service needs.
type Config struct {
	Peers site.Peers
	// Server takes the calls of nodes, and Clients those of clients.
	Server, Clients wire.Registrar
	// Log leads only once the cell has caught up with its twin.
	Log        rsm.Log
	Logger     *slog.Logger
	Keyring    keyring.Source
	Credential *pki.Credential
	Guard      api.Guard

	Settings    *settings.Service
	Records     *recordstore.Store
	Credentials *enrol.Service
	Keys        *keys.Service
	// Reseal returns once this site's cases, and the holds on sources, are sealed under the secret in force.
	Reseal func(context.Context) error
}

type service struct {
	Config
	newMap pace.Bell
}

// Register makes a node take part in rotations.
func Register(config Config) {
	s := &service{Config: config, newMap: pace.NewBell()}
	sealCall.Handle(s.Server, s.serveSeal)
	remainderCall.Handle(s.Server, s.serveRemainder)
	if self := s.Peers.Self(); self.Cell == 0 {
		api.PlanRotation.Handle(s.Clients, s.plan)
		api.RotateSecret.Handle(s.Clients, s.rotate)
		api.FollowRotation.Handle(s.Clients, s.follow)
		s.Log.Lead(s.resealOnce)
		if self.Site == 0 {
			s.Log.Watch(rsm.Settings, func([]byte) { s.newMap.Ring() })
			s.Log.Lead(s.finish)
		}
	}
}

func (s *service) serveSeal(_ context.Context, _ *vault.Identity, request *SealRequest) (*site.Admission, error) {
	if len(request.Secret) != len(keyring.Secret{}) {
		return nil, errMalformed
	}
	key := s.Credential.Key
	return &site.Admission{Node: s.Peers.Self().Id, Key: pki.PublicKey(key), Envelope: keyring.Secret(request.Secret).Envelope(key)}, nil
}

var (
	errMalformed = vault.Errorf(vault.Invalid, "the new master secret is malformed")
	errBegun     = errors.New("the rotation has begun already")
)

// draft returns the generation that is to follow the present one, without its secret and its nodes, and the census that it goes by.
func (s *service) draft(ctx context.Context, from *vault.Identity, keep []string) (*site.Generation, *enrol.Census, error) {
	if len(keep) > maxKept {
		return nil, nil, vault.Errorf(vault.Invalid, "a rotation keeps at most %d names, not %d", maxKept, len(keep))
	}
	if err := s.Settings.ConfirmAtBothSites(ctx); err != nil {
		return nil, nil, vault.Errorf(vault.Unavailable, "changing the master secret needs both sites: %v", err.Error())
	}
	if s.Peers.Map().Level() < vault.LineLevel {
		return nil, nil, vault.Errorf(vault.Invalid, "changing the master secret needs format level %d: run lockvault upgrade finish", vault.LineLevel)
	}
	ring := s.Keyring()
	census, err := s.Credentials.TakeCensusFor(ctx, ring, from)
	if err != nil {
		return nil, nil, err
	}
	last := ring.Generation
	next := &site.Generation{
		Number: last.GetNumber() + 1, InForce: last.GetInForce(), Date: last.GetDate(), Spared: slices.Clone(last.GetSpared()), Trusted: slices.Clone(last.GetTrusted()),
	}
	return next, census, census.Trust(next, from, keep)
}

func (s *service) plan(ctx context.Context, from *vault.Identity, request *api.RotationPlanRequest) (*api.RotationPlan, error) {
	next, census, err := s.draft(ctx, from, request.Keep)
	if err != nil {
		return nil, err
	}
	plan := census.Plan(next)
	for _, fate := range plan.Credentials {
		if fate.Serial == from.Serial { // rotate puts its key on record
			fate.Kind = api.Fate_GOES_ON
		}
	}
	return plan, vault.NoEffect(s.Records.Read(ctx, func(state rsm.Reader) error {
		plan.S3Keys = buckets.KeyNames(state, s.Keyring())
		return nil
	}))
}

func (s *service) rotate(ctx context.Context, from *vault.Identity, asked *api.RotateRequest) (*api.Empty, error) {
	request, err := requests.For(from, asked)
	if err != nil {
		return nil, err
	}
	if len(asked.Secret) != len(keyring.Secret{}) || len(asked.Root) != ed25519.PublicKeySize {
		return nil, errMalformed
	}
	former, err := keyring.Secret(asked.Secret).OpenFormer(asked.Former)
	if err != nil {
		return nil, err
	}
	next, _, err := s.draft(ctx, from, asked.Keep)
	if err != nil {
		return nil, err
	}
	// The file may be ahead by more than one, if both sites have gone back to images from before a rotation.
	last := next.Number - 1
	next.Number, next.Root, next.Former = uint32(len(former)), asked.Root, asked.Former
	if err = s.checkFollows(s.Keyring().Generation, last, next, former); err == nil {
		next.Nodes, err = s.admitAll(ctx, asked.Secret)
	}
	// An officer approves the act, and not one secret, since each try brings a fresh one.
	act, text := describe("", asked), describe(" to "+api.Fingerprint(asked.Root), asked)
	if err == nil {
		err = s.Guard.Check(ctx, &api.GuardedAct{
			By: api.CallerOf(from), FromOfficers: 1, Ticket: request.Ticket, Digest: request.Digest, Text: act,
		})
	}
	if err == nil {
		err = s.Credentials.RecordKey(ctx, from)
	}
	if err == nil {
		_, err = s.Settings.Update(ctx, request, func(m *site.Map) error {
			if err := s.checkFollows(m.Generation(), last, next, former); err != nil {
				return err
			}
			if slices.ContainsFunc(m.Nodes, func(n *site.Node) bool { return next.Admission(n.NodeID()) == nil }) {
				return vault.Errorf(vault.Busy, "nodes were added meanwhile")
			}
			m.Credentials = cmp.Or(m.Credentials, new(site.Credentials))
			m.Credentials.Generation, request.Events = next, []*catalog.Event{{Action: action, By: from.Name, Detail: text}}
			return nil
		})
	}
	if errors.Is(err, errBegun) {
		err = nil
	}
	return new(api.Empty), err
}

func describe(to string, asked *api.RotateRequest) string {
	text := "change the master secret" + to + ", which ends all S3 keys, tokens and credentials from the secrets file"
	if len(asked.Keep) > 0 {
		text += fmt.Sprintf(" but %q", asked.Keep)
	}
	return text
}

// checkFollows refuses a generation that would not open all that the present one does. drafted is the number that it was drafted from.
func (s *service) checkFollows(present *site.Generation, drafted uint32, next *site.Generation, former []keyring.Keys) error {
	ring, count := s.Keyring(), int(present.GetNumber())+1
	switch {
	case bytes.Equal(present.GetRoot(), next.Root):
		return errBegun
	case present.Changing() || present.GetNumber() != drafted || present.GetInForce() != next.InForce:
		return vault.Errorf(vault.Busy, "another change of the master secret is under way")
	case len(former) > keyring.MaxGeneration || len(former) < count || len(ring.All) < count || !slices.Equal(former[:count], ring.All[:count]):
		return vault.Errorf(vault.Invalid, "these secrets lack the cluster's present master secret")
	}
	return nil
}

// admitAll has every node seal the secret for itself. It asks each at its address in the map, so a node's certificate alone earns no place.
func (s *service) admitAll(ctx context.Context, secret []byte) (admissions []*site.Admission, _ error) {
	var (
		all    errgroup.Group
		mu     sync.Mutex
		silent []string
	)
	all.SetLimit(nodesAtOnce)
	for _, node := range s.Peers.Map().Nodes {
		all.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
			defer cancel()
			admission, err := sealCall.Call(ctx, s.Peers.Node(node.NodeID()), &SealRequest{Secret: secret})
			mu.Lock()
			defer mu.Unlock()
			if err != nil || admission.Node != node.Id {
				silent = append(silent, node.Name)
			} else {
				admissions = append(admissions, admission)
			}
			return err
		})
	}
	if err := all.Wait(); len(silent) > 0 {
		slices.Sort(silent)
		return nil, vault.Errorf(vault.Unavailable, "every node must answer to be given the new master secret, and %s did not, among them %s: start or remove them (%v)",
			human.Count(len(silent), "node"), strings.Join(silent[:min(len(silent), maxNamed)], ", "), fmt.Sprint(err))
	}
	slices.SortFunc(admissions, func(a, b *site.Admission) int { return cmp.Compare(a.Node, b.Node) })
	return admissions, nil
}
