package access_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var (
	mutationSeed = flag.Uint64("mutation-seed", 1, "the seed of the mutated requests")
	mutatedCalls = flag.Int("mutated-calls", 1500, "how many mutated requests to send")
)

type mutator struct {
	*rand.Rand
	words [][]byte
}

func (m *mutator) bytes(old []byte) []byte {
	switch m.IntN(8) {
	case 0:
		return nil
	case 1:
		return slices.Clone(old[:m.IntN(len(old)+1)])
	case 2:
		return append(slices.Clone(old), old...)
	case 3, 4:
		if b := slices.Clone(old); len(b) > 0 {
			b[m.IntN(len(b))] = []byte{0, 1, 2, 0xff, 0x7f, byte(m.Uint32())}[m.IntN(6)]
			return b
		}
	}
	return m.words[m.IntN(len(m.words))]
}

func (m *mutator) scalar(f protoreflect.FieldDescriptor, old protoreflect.Value) protoreflect.Value {
	n := []int64{0, 1, 2, 3, -1, 9, 4096, 65536, math.MaxInt32, math.MaxInt64, math.MinInt64, int64(time.Hour), m.Int64()}[m.IntN(13)]
	switch f.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(m.IntN(2) == 0)
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(m.bytes(old.Bytes()))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(string(m.bytes([]byte(old.String()))))
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(n))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(n))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		return protoreflect.ValueOfInt32(int32(n))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(n)
	}
	return protoreflect.ValueOfUint64(uint64(n))
}

func (m *mutator) mutate(msg protoreflect.Message) {
	fields := msg.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	f := fields.Get(m.IntN(fields.Len()))
	switch {
	case m.IntN(6) == 0:
		msg.Clear(f)
	case f.IsMap():
		msg.Mutable(f).Map().Set(protoreflect.ValueOfString(string(m.bytes(nil))).MapKey(), m.scalar(f.MapValue(), f.MapValue().Default()))
	case f.IsList():
		list := msg.Mutable(f).List()
		if list.Len() == 0 || m.IntN(3) == 0 {
			list.Append(list.NewElement())
		}
		if at := m.IntN(list.Len()); f.Message() != nil {
			m.mutate(list.Get(at).Message())
		} else {
			list.Set(at, m.scalar(f, list.Get(at)))
		}
	case f.Message() != nil:
		m.mutate(msg.Mutable(f).Message())
	default:
		msg.Set(f, m.scalar(f, msg.Get(f)))
	}
}

// Valid requests with one to three fields changed.
func TestMutatedRequestsHarmNoNodeAndNoOtherBackup(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		m := &mutator{Rand: rand.New(rand.NewPCG(*mutationSeed, 1))}
		for _, w := range []string{"m", "*", "/", "//", "/a/b", "a", "..", "\xff\xfe", "\x00", "C:\\x", "file", "UTC", "DSR", "{a,b}", "**/[", "~", "127.0.0.1:1", strings.Repeat("x", 70000), strings.Repeat("\x00", 16), strings.Repeat("\xff", 16), strings.Repeat("\xff", 32), strings.Repeat("\x00", 54)} {
			m.words = append(m.words, []byte(w))
		}
		fixed := len(m.words)
		clientCalls := slices.DeleteFunc(allCalls(t), func(c call) bool { return c.request == nil })
		victimData := nodetest.NoiseBytes(99, 30<<10)
		victim := o.Save(nodetest.Noise(99, 30<<10), client.BackupOptions{Source: "victim", Lock: client.Span{Years: 1}})
		everyone := vault.Identity{Name: "all", Roles: vault.AnyUser, Source: "m"}
		cfg, err := o.Cluster.Secrets.Client(everyone)
		require.NoError(o, err)
		to, hangUp := direct(o, cfg, 1)
		defer hangUp()
		h, done := o.ByHand(everyone)
		defer done()
		panics, kinds, passed := map[string]string{}, map[string]int{}, map[string]int{}
		for n := 0; n < *mutatedCalls; {
			own := o.Save(client.Stream("file", strings.NewReader(fmt.Sprint(n))), client.BackupOptions{Source: "m"})
			h.Begin()
			p := h.Put(nodetest.NoiseBytes(uint64(n), 100))
			data := nodetest.NoiseBytes(uint64(n)+1e9, 100)
			key := h.Codec.Key(data)
			id, sealed := p.Key.ID(), h.Codec.Seal(nil, &key, data)
			build := func(x vault.Pointer) []byte {
				b := tree.NewBuilder(nil)
				e := nodetest.FileOf("file", 0, nodetest.WholeChunk(x))
				e.Xattrs = []tree.Xattr{{Name: "a", Value: "b"}}
				for _, entry := range []tree.Entry{{Kind: tree.Dir}, e, {Path: "l", Kind: tree.Symlink, Target: "x", Linked: true}} {
					require.NoError(o, b.Add(&entry))
				}
				raw, err := b.Finish()
				require.NoError(o, err)
				return raw
			}
			draft, plain := build(vault.Pointer{Ref: tree.DraftRef(0), Key: key, Size: 100}), build(p)
			root := vault.Pointer{Key: h.Codec.Key(plain), Size: uint32(len(plain))}
			m.words = append(m.words[:fixed], own[:], victim[:], h.Begun.Upload, key[:], id[:], p.Ref.Append(nil), p.Append(nil), draft, plain, h.Grants[0], h.Begun.ParentManifest.GetRoot(), sealed)
			begin := &api.BeginRequest{Source: "m", Nonce: m.Uint64(), Keep: &api.Span{Nanos: 1e10}}
			hello, err := api.Hello.Call(o.Ctx, h.Route, begin)
			require.NoError(o, err)
			put := &api.PutRequest{Upload: h.Begun.Upload, Keys: key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed, Drafts: [][]byte{draft}}
			manifest := &api.Manifest{Root: root.Append(nil), Paths: [][]byte{[]byte("/a")}, Coverage: &api.Coverage{Mounts: []*api.Mount{{Point: []byte("/a")}}}}
			paths := [][]byte{[]byte("file")}
			change := &api.ChangeRequest{Backup: own[:], Lock: &api.Span{Nanos: 1e9}, Hold: "h", Reason: "r"}
			rules := &policy.Rules{Sources: []string{"m"}, Zone: "UTC", Within: 1e9, Tiers: []*policy.Tier{{Keep: 1}, {}, {}, {}}}
			set, _ := o.Policies(o.Ctx)
			ref := fmt.Sprint("DSR", n)
			valid := map[string]proto.Message{
				"upload.hello": begin, "upload.begin": begin, "upload.put": put,
				"upload.save":   &api.SaveRequest{Begin: begin, CutOff: hello.CutOff, Parent: hello.Parent, Chunks: put, Tree: draft, Manifest: manifest},
				"upload.peek":   &api.PeekRequest{Begin: begin, Parent: hello.Parent, Ids: id[:]},
				"upload.query":  &api.QueryRequest{Upload: h.Begun.Upload, Ids: id[:]},
				"upload.renew":  &api.RenewRequest{Upload: h.Begun.Upload, Grants: h.Grants, Checkpoint: true},
				"upload.commit": &api.CommitRequest{Upload: h.Begun.Upload, Grants: h.Grants, Manifest: manifest, SealedRoot: h.Codec.Seal(nil, &root.Key, plain)},
				"upload.abort":  &api.AbortRequest{Unanswered: begin},
				"restore.open":  &api.OpenRequest{Backup: own[:]}, "restore.lease": &api.LeaseRequest{Backup: own[:]},
				"restore.read": &api.ReadRequest{Backup: own[:], Refs: h.Begun.ParentManifest.GetRoot()[:min(18, len(h.Begun.ParentManifest.GetRoot()))]},
				"backup.lock":  change, "backup.hold": change, "backup.release": change, "backup.erase": change,
				"backup.redact": &api.RedactRequest{Backup: h.Begun.Upload, Paths: paths},
				"backup.find":   &api.FindRequest{Backup: h.Begun.Upload, Pattern: []byte("/a/*")}, "backup.cases": &api.CasesInRequest{Backup: h.Begun.Upload, Paths: paths},
				"case.open":   &api.Case{Reference: ref, Paths: paths, Sources: []string{"none"}},
				"case.change": &api.CaseChange{Reference: ref, Review: true, InSteps: true}, "case.search": &api.SearchRequest{Paths: paths, Sources: []string{"m"}, Survey: true},
				"source.hold":    &api.SourceHoldChange{Sources: "zz", Name: "h", Reason: "r"},
				"policy.change":  &api.PolicyChange{Name: "p", Rules: rules, Revision: set.GetRevision()},
				"policy.preview": &api.PreviewRequest{Rules: []*policy.Rules{rules}},
				"quota.set":      &api.QuotaChange{Sources: "zz", Bytes: 1 << 40}, "quota.usage": &api.UsageRequest{Source: "m"},
				"catalog.details": &api.DetailsRequest{Backups: [][]byte{h.Begun.Upload}}, "catalog.stream": &api.StreamRequest{Source: "m", Name: []byte("file")},
				"credential.issue": &api.IssueRequest{Credentials: []*api.Credential{{Serial: pki.NewSerial(), Name: "n", Roles: 1, Source: "n", PublicKey: key[:]}}},
				"credential.renew": &api.CertifyRequest{PublicKey: key[:]}, "hearsay.removed": &api.BackupIDs{Ids: [][]byte{own[:]}},
				"case.export": &api.ExportRequest{Reference: ref}, "case.closings": &api.ClosingsRequest{Source: "m", Age: 1e9},
				"backup.locks": &api.LocksRequest{Backups: [][]byte{own[:]}}, "backup.receipt": &api.ReceiptRequest{Backup: own[:]},
				"backup.reinstate": &api.ReinstateRequest{Backup: own[:], Reason: "r"}, "audit.read": &api.TrailRequest{CheckUpTo: 2},
				"request.ticket": &api.TicketRequest{Request: own[:]}, "request.withdraw": &api.Ticket{Request: own[:]},
			}
			for range 120 {
				next := clientCalls[m.IntN(len(clientCalls))]
				if m.IntN(3) == 0 {
					name := []string{"upload.save", "upload.save", "upload.put", "upload.commit"}[m.IntN(4)]
					next = clientCalls[slices.IndexFunc(clientCalls, func(c call) bool { return c.Name == name })]
				}
				if slices.Contains([]string{"cleanup.gc", "check.cell", "status.cluster", "credential.revoke"}, next.Name) && m.IntN(10) > 0 {
					continue
				}
				request := proto.Clone(next.request)
				if v := valid[next.Name]; v != nil {
					request = proto.Clone(v)
				}
				if save, ok := request.(*api.SaveRequest); ok {
					save.Begin.Nonce = m.Uint64()
					if again, err := api.Hello.Call(o.Ctx, to, save.Begin); err == nil {
						save.Parent, save.CutOff = again.Parent, again.CutOff
					}
				}
				// The first commit that passes ends the upload, so most other steps get one of their own.
				if field := request.ProtoReflect().Descriptor().Fields().ByName("upload"); field != nil && next.Name != "upload.commit" && m.IntN(4) > 0 {
					if begun, err := api.Begin.Call(o.Ctx, h.Route, &api.BeginRequest{Source: "m"}); err == nil {
						request.ProtoReflect().Set(field, protoreflect.ValueOfBytes(begun.Upload))
					}
				}
				if field := request.ProtoReflect().Descriptor().Fields().ByName("ticket"); field != nil && field.Message() != nil {
					ticket, err := api.GetTicket.Call(o.Ctx, h.Route, &api.TicketRequest{Request: nodetest.NoiseBytes(m.Uint64(), api.RequestIDBytes), Site: new(uint32(0))})
					require.NoError(o, err)
					request.ProtoReflect().Set(field, protoreflect.ValueOfMessage(ticket.ProtoReflect()))
				}
				for range 1 + m.IntN(3) {
					m.mutate(request.ProtoReflect())
				}
				if q, ok := request.(*api.QuotaChange); ok && q.Bytes > 0 {
					q.Bytes |= 1 << 40
				}
				ctx, cancel := context.WithTimeout(o.Ctx, 3*time.Second)
				err := to.Call(ctx, next.Spec, request.(wire.Message), new(api.Empty))
				cancel()
				n++
				if kinds[fmt.Sprint(vault.KindOf(err))]++; err == nil {
					passed[next.Name]++
				} else if strings.Contains(err.Error(), "internal error") {
					panics[next.Name] = fmt.Sprintf("%.400v", request)
				}
			}
		}
		t.Log(kinds, passed)
		assert.Empty(t, panics)
		for _, name := range []string{"upload.save", "upload.commit"} {
			assert.NotZero(t, passed[name], "no %s got past the first checks", name)
		}
		nodetest.Restores(o.T, o.Client, victim, victimData)
		_, err = o.GC(o.Ctx)
		assert.NoError(t, err)
		assert.NoError(t, o.Find(o.Ctx, "*", client.FindOptions{}, func(*client.Listing, *client.Entry) error { return nil }))
		for _, err := range o.Backups(o.Ctx, client.ListOptions{Details: true}) {
			assert.NoError(t, err)
		}
		for _, err := range o.Search(o.Ctx, []string{"file", "/a/file"}, []string{"*"}) {
			assert.NoError(t, err)
		}
		checks, err := o.Check(o.Ctx, true)
		assert.NoError(t, err)
		for _, check := range checks {
			assert.NoError(t, check.Err)
			for _, d := range check.Damage {
				assert.NotEqual(t, "victim", d.Source)
			}
			t.Log(check.Backups, check.Damaged)
		}
		_, err = o.VerifyAudit(o.Ctx, nil)
		assert.NoError(t, err)
		_, err = o.Status(o.Ctx)
		assert.NoError(t, err)
	})
}
