package rpc

import (
	"fmt"
	"slices"
)

// SecretFlags are the cluster secrets of a process. Embed them in a kong command.
type SecretFlags struct {
	Secret         string `required:"" help:"Cluster secret of at least 16 bytes. Prefer the environment variable."`
	AcceptedSecret string `help:"Second cluster secret, which peers may use during a rotation. Prefer the environment variable."`
}

// NewCredentials returns credentials that present Secret, and accept a peer with either secret.
func (f SecretFlags) NewCredentials(hosts ...string) (*Credentials, error) {
	c, err := NewCredentials(f.Secret, hosts...)
	if err != nil || f.AcceptedSecret == "" {
		return c, err
	}
	if c.accepted, err = NewCredentials(f.AcceptedSecret); err != nil {
		return nil, fmt.Errorf("--accepted-secret: %w", err)
	}
	c.authorities.AppendCertsFromPEM(c.accepted.AuthorityPEM)
	c.AuthorityPEM = slices.Concat(c.AuthorityPEM, c.accepted.AuthorityPEM)
	return c, nil
}

// ListSecrets returns c and then, during a rotation, the credentials of the other secret that it accepts.
func (c *Credentials) ListSecrets() []*Credentials {
	if c.accepted == nil {
		return []*Credentials{c}
	}
	return []*Credentials{c, c.accepted}
}

// DeriveKeys is [Credentials.DeriveKey] for each of ListSecrets.
func (c *Credentials) DeriveKeys(purpose string) (keys [][]byte) {
	for _, secret := range c.ListSecrets() {
		keys = append(keys, secret.DeriveKey(purpose))
	}
	return keys
}
