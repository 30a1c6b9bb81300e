package stage

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// Cluster is the cluster under test.
type Cluster struct {
	// Config holds every role.
	Config *config.Client
	// Issue makes the config of one source.
	Issue func(ctx context.Context, source string) (*config.Client, error)
	// Dev is nil unless the cluster runs on this machine.
	Dev *dev.Cluster

	admin   *client.Client // set if the cluster itself issues the credentials
	profile *os.File
}

// Local returns a cluster that runs on this machine.
func Local(cluster *dev.Cluster) (*Cluster, error) {
	loaded, err := config.LoadClient(cluster.ClientConfig())
	return &Cluster{Config: loaded, Dev: cluster, Issue: func(_ context.Context, source string) (*config.Client, error) {
		return cluster.Secrets.Client(vault.Identity{Name: source, Roles: vault.RoleSource, Source: source})
	}}, err
}

// Remote returns any cluster, given a client with every role and its config.
func Remote(admin *client.Client, loaded *config.Client) *Cluster {
	return &Cluster{Config: loaded, admin: admin, Issue: func(ctx context.Context, source string) (*config.Client, error) {
		issued, err := admin.Issue(ctx, []client.Grant{{Name: source, Roles: client.RoleSource}})
		if err != nil {
			return nil, err
		}
		return issued[0], nil
	}}
}

// issueAll makes the configs of many sources, in order.
func (c *Cluster) issueAll(ctx context.Context, sources []string) ([]*config.Client, error) {
	if c.admin != nil {
		grants := make([]client.Grant, len(sources))
		for i, source := range sources {
			grants[i] = client.Grant{Name: source, Roles: client.RoleSource}
		}
		return c.admin.Issue(ctx, grants)
	}
	configs := make([]*config.Client, len(sources))
	return configs, Each(ctx, sources, runtime.GOMAXPROCS(0), func(ctx context.Context, i int, source string) (err error) {
		configs[i], err = c.Issue(ctx, source)
		return err
	})
}

// Profile starts or stops the profiles of every node, and of this process as generator.prof.
func (c *Cluster) Profile(ctx context.Context, on bool) (err error) {
	if on {
		if c.profile, err = os.Create(filepath.Join(c.Dev.Dir, "generator.prof")); err == nil {
			err = pprof.StartCPUProfile(c.profile)
		}
	} else {
		pprof.StopCPUProfile()
		err = c.profile.Close()
	}
	return errors.Join(err, c.Dev.Profile(ctx, dev.All, on))
}
