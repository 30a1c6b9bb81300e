package client

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	rotationPoll = time.Second
	// A rotation that stands still is waited for this long, before and after its secret has come into force.
	forcePatience, rewrapPatience = time.Minute, 5 * time.Minute
)

// RotationPlan is what a change of the master secret does to credentials and S3 keys.
type RotationPlan struct {
	// Ending must be issued again. Doubtful go on unless they were renewed for a key that the cluster has no record of.
	Ending   []Fate `json:"ending"`
	Doubtful []Fate `json:"doubtful"`
	// Staying are those that go on and are more than one machine's, and Machines counts the rest.
	Staying  []Fate `json:"staying"`
	Machines int    `json:"machines"`
	// Unlisted counts those past the limit of 20,000 for the three lists.
	Unlisted int `json:"unlisted"`
	// S3Keys must be issued again too.
	S3Keys []string `json:"s3_keys"`
}

// Fate is one credential in a RotationPlan.
type Fate struct {
	Name   string   `json:"name"`
	Serial string   `json:"serial"`
	Roles  []string `json:"roles"`
	Why    string   `json:"why,omitempty"`
}

// RotateOptions adjust RotateSecret.
type RotateOptions struct {
	// Keep has names or serials of credentials from the secrets file that go on, with all that was issued through them.
	// The caller's credential always does, and so does what it and the first administrator have issued.
	Keep []string
	// FromNode is the path of a running node's config. If the secrets are out of date, the present master secret is taken with its help.
	// It stays in the file even if the rotation is refused.
	FromNode string
	// Planned, if set, is called before anything changes, and may stop the rotation. A rotation that has begun has no plan.
	Planned func(*RotationPlan) error
	// Progress, if set, is told of each step.
	Progress func(string)
	// NoWait returns as soon as the new secret is in force. It gains the hours of rewrapping on a large cluster (not measured). Off, since
	// the file holds both secrets until a later call. Turn it on when nobody can leave the call running. See journal/master-secret.md.
	NoWait bool
}

// Rotation is the outcome of RotateSecret.
type Rotation struct {
	// Generation counts the cluster's rotations.
	Generation int `json:"generation"`
	// Complete says that the old secret opens no disk, and has left the file. It opens no door either way.
	Complete bool `json:"complete"`
	// Resumed says that this call drew no secret, and went on with an earlier call's. A copy of the file that was made
	// since that one has it too.
	Resumed bool `json:"resumed"`
}

// PlanRotation says what RotateSecret would do now, and changes nothing.
func (c *Client) PlanRotation(ctx context.Context, keep []string) (_ *RotationPlan, failure error) {
	defer giveKind(&failure)
	reply, err := api.PlanRotation.Call(ctx, c.anywhere(0).With(remote.Query), &api.RotationPlanRequest{Keep: keep})
	if err != nil {
		return nil, err
	}
	plan := &RotationPlan{
		Ending: []Fate{}, Doubtful: []Fate{}, Staying: []Fate{},
		Machines: int(reply.Machines), Unlisted: int(reply.Unlisted), S3Keys: append([]string{}, reply.S3Keys...),
	}
	for _, one := range reply.Credentials {
		fate, list := Fate{Name: one.Name, Serial: one.Serial, Roles: Roles(one.Roles).Names()}, &plan.Ending
		switch one.Kind {
		case api.Fate_GOES_ON:
			list = &plan.Staying
		case api.Fate_IN_DOUBT:
			list, fate.Why = &plan.Doubtful, "it may have been renewed for a key that is not on record"
		case api.Fate_UNSPENT_TOKEN:
			fate.Why = "it is an unspent token"
		case api.Fate_RECOVERY:
			fate.Why = "it is a recovery credential"
		case api.Fate_UNTRUSTED_ORIGIN:
			fate.Why = fmt.Sprintf("it was issued through %q, which the secrets file made", one.Origin)
		case api.Fate_FROM_SECRETS:
			fate.Why = "the secrets file made it"
		}
		*list = append(*list, fate)
	}
	return plan, nil
}

// RotateSecret replaces the master secret of the secrets file at a path while the cluster runs, or resumes that.
// The file has the new secret before any node hears of it, and loses the old one only when the rotation is complete.
// A refusal leaves the file as it was. Once it has begun the cluster goes on by itself, and after Unknown a repeat
// finishes the file.
func (c *Client) RotateSecret(ctx context.Context, secretsPath string, options RotateOptions) (_ *Rotation, failure error) {
	defer giveKind(&failure)
	secrets, err := config.LoadCluster(secretsPath)
	if err != nil {
		return nil, err
	}
	if secretsPath, err = filepath.EvalSymlinks(secretsPath); err != nil {
		return nil, err
	}
	r := &rotator{Client: c, secrets: secrets, path: secretsPath, RotateOptions: options}
	if err := r.begin(ctx); err != nil {
		return nil, err
	}
	g, err := r.finish(ctx)
	if err != nil && KindOf(err) != Denied {
		err = vault.Errorf(Unknown, "the master secret is being changed, and the cluster goes on by itself: keep %q, and repeat the command (%v)", secretsPath, err.Error())
	}
	if err != nil {
		return nil, err
	}
	return &Rotation{Generation: int(g.Number), Complete: g.Complete, Resumed: r.resumed}, nil
}

type rotator struct {
	*Client
	secrets *config.Cluster
	path    string
	resumed bool
	RotateOptions
}

func (r *rotator) say(text string) {
	if r.Progress != nil {
		r.Progress(text)
	}
}

func (r *rotator) begin(ctx context.Context) error {
	m, err := r.Shape(ctx)
	if err != nil {
		return err
	}
	if err = r.secrets.CheckCurrent(m); err != nil && r.FromNode != "" {
		err = r.adopt(m)
	}
	if r.resumed = r.secrets.IsNext(m.Generation()); err != nil || r.resumed {
		return err
	}
	plan, err := r.PlanRotation(ctx, r.Keep)
	if err == nil && r.Planned != nil {
		err = r.Planned(plan)
	}
	// The file has seen its next secret in force, so both sites have gone back since. Their newer disks would need it.
	if r.resumed = r.secrets.IsNext(r.secrets.Map.Generation()); err == nil && !r.resumed {
		err = r.secrets.DrawNext()
	}
	if err != nil {
		return err
	}
	return r.request(ctx)
}

// adopt saves the file at once. If machines are lost the rotation is refused, and the file is then what replaces them.
func (r *rotator) adopt(m *site.Map) error {
	node, err := config.LoadNode(r.FromNode)
	if err == nil {
		err = r.secrets.Adopt(m, node)
	}
	if err == nil {
		err = r.secrets.Save(r.path)
	}
	if err == nil {
		r.say("the file has the present master secret again, so keep it safe: it can now replace lost nodes")
	}
	return err
}

// request asks for the file's next secret. That leaves the file again once it is certain that the cluster will never
// take it (R18).
func (r *rotator) request(ctx context.Context) error {
	before, err := config.LoadCluster(r.path)
	if err == nil {
		err = r.secrets.Save(r.path)
	}
	if err != nil {
		return fmt.Errorf("nothing has changed, since the new secret cannot be kept: %w", err)
	}
	next, former := r.secrets.Newest()
	request := &api.RotateRequest{Secret: next.MasterSecret[:], Root: next.RootKey.Root(), Former: next.MasterSecret.SealFormer(former), Keep: r.Keep}
	_, err = judged(ctx, r.anywhere(0), mapJudge, api.RotateSecret, request, &request.Ticket)
	if err == nil || KindOf(err) == Unknown {
		return err
	}
	_ = before.Save(r.path) // the next call abandons a secret that has stayed
	if before.Next != nil && r.hasTaken(ctx, before) {
		r.secrets, r.resumed = before, true
		return nil
	}
	if KindOf(err) == Denied && strings.Contains(err.Error(), api.Fingerprint(request.Root)) {
		return fmt.Errorf("%w. Upgrade the nodes first: those of 0.8.0 have an officer approve one secret, "+
			"and each try draws another", err)
	}
	return err
}

// hasTaken reports whether an earlier call's request has acted by now.
func (r *rotator) hasTaken(ctx context.Context, secrets *config.Cluster) bool {
	m, err := r.Shape(ctx)
	return err == nil && secrets.CheckCurrent(m) == nil && secrets.IsNext(m.Generation())
}

func (r *rotator) finish(ctx context.Context) (*site.Generation, error) {
	g, err := r.await(ctx, true, forcePatience, func(g *site.Generation) bool { return !g.Changing() })
	if err != nil {
		return nil, err
	}
	if !g.Complete {
		if err := r.note(g); err != nil {
			return nil, err
		}
		if r.say("the new secret is in force, and the old one opens no door"); r.NoWait {
			return g, nil
		}
		if g, err = r.await(ctx, false, rewrapPatience, (*site.Generation).GetComplete); err != nil {
			return nil, err
		}
	}
	r.secrets.DropOld()
	return g, r.note(g)
}

func (r *rotator) note(g *site.Generation) error {
	r.secrets.NoteGeneration(g)
	return r.secrets.Save(r.path)
}

// await follows the rotation until it has reached a step.
func (r *rotator) await(ctx context.Context, enforce bool, patience time.Duration, reached func(*site.Generation) bool) (*site.Generation, error) {
	for shown, moved := "", time.Now(); ; {
		progress, err := api.FollowRotation.Call(ctx, r.anywhere(0).With(remote.Query), &api.FollowRotationRequest{Enforce: enforce})
		if err != nil && !vault.Transient(err) {
			return nil, err
		}
		if err == nil {
			r.cluster.Learn(progress.Map)
			g := progress.Map.Generation()
			if r.secrets.IsNext(g) && reached(g) {
				return g, nil
			}
			state := describeProgress(progress)
			if err = vault.Errorf(Unavailable, "%s", state); state != shown {
				shown, moved = state, time.Now()
				r.say(state)
			}
		}
		if time.Since(moved) > patience || !pace.Sleep(ctx, rotationPoll) {
			return nil, err
		}
	}
}

func describeProgress(p *api.RotationProgress) string {
	switch {
	case p.Map.Generation().Changing():
		return "waiting for every cell to have the new secret"
	case p.OldKeys > 0:
		return human.Count(int(p.OldKeys), "key") + " to wrap anew, at both sites together"
	case p.Waiting != "":
		return "waiting for " + p.Waiting
	}
	return "waiting for the cluster to record the end"
}
