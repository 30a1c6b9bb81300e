package main

import (
	"cmp"
	"os"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// config loads the file that --config or LOCKVAULT_CONFIG names.
func (a *app) config() (*client.Config, error) {
	path, err := a.configFile()
	if err != nil {
		return nil, err
	}
	return client.LoadConfig(path)
}

func (a *app) configFile() (string, error) {
	path := cmp.Or(a.configPath, os.Getenv("LOCKVAULT_CONFIG"))
	if path == "" {
		return "", vault.Errorf(vault.Invalid, "no config: give --config FILE or set LOCKVAULT_CONFIG")
	}
	return path, nil
}

// connect returns the client that the global flags describe. It is closed when the command ends.
func (a *app) connect() (*client.Client, error) {
	if a.client != nil {
		return a.client, nil
	}
	c, err := a.newClient()
	a.client = c
	return c, err
}

// newClient reads the config afresh. The caller closes the client.
func (a *app) newClient() (*client.Client, error) {
	cfg, err := a.config()
	if err != nil {
		return nil, err
	}
	return client.New(cfg, client.Options{Site: a.site})
}

// needRole refuses early, and in plainer words than the cluster would, a credential with none of the roles.
func (a *app) needRole(roles vault.Roles, refusal string) error {
	cfg, err := a.config()
	if err != nil {
		return err
	}
	self, err := cfg.Identity()
	if err == nil && self.Roles&roles == 0 {
		return vault.Errorf(vault.Denied, "%s", refusal)
	}
	return err
}
