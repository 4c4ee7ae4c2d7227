// Package signin identifies users through an OpenID Connect provider, and derives their roles from its groups.
//
// A sign-in ends with session tokens that the gateway signs with a key from the cluster secret. So every gateway accepts them without
// the metastore or the provider, and users take no space. No cookie is used, so no other site can make a browser send a credential.
package signin

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"
)

// Config holds the gateway's flags for sign-in.
type Config struct {
	Issuer          string        `name:"oidc-issuer" help:"URL of the OpenID Connect provider through which users sign in (default: none)."`
	ClientID        string        `name:"oidc-client-id" help:"ID of the client that is registered at the provider."`
	ClientSecret    string        `name:"oidc-client-secret" help:"Secret of that client, unless it is public. Prefer the environment variable."`
	Audience        string        `name:"oidc-audience" help:"Audience of the provider's tokens that are accepted as credentials (default: the client ID)."`
	Scopes          []string      `name:"oidc-scopes" default:"email,profile,groups" help:"Scopes that a sign-in requests beside openid."`
	GroupsClaim     string        `name:"oidc-groups-claim" default:"groups" help:"Claim that lists a user's groups."`
	GroupPrefix     string        `name:"oidc-group-prefix" default:"zorvane:" help:"Start of the groups that give roles. TENANT:ROLE or _staff:ROLE follows it."`
	SessionLifetime time.Duration `name:"oidc-session-lifetime" default:"8h" help:"Time after which a user signs in again, and so the longest delay of a change of groups."`
}

// Validate returns an error that names the first invalid flag.
func (c *Config) Validate() error {
	if c.Issuer == "" {
		if c.ClientID+c.ClientSecret+c.Audience != "" {
			return errors.New("--oidc-client-id, --oidc-client-secret and --oidc-audience need --oidc-issuer")
		}
		return nil
	}
	issuer, err := url.Parse(c.Issuer)
	switch {
	case err != nil || issuer.Host == "" || issuer.Scheme != "https" && (issuer.Scheme != "http" || !isLoopback(issuer.Hostname())):
		return fmt.Errorf("--oidc-issuer is %q: expected an https URL, or http on loopback", c.Issuer)
	case c.ClientID == "" || c.GroupsClaim == "":
		return errors.New("--oidc-issuer needs --oidc-client-id and --oidc-groups-claim")
	case c.SessionLifetime < time.Second:
		return fmt.Errorf("--oidc-session-lifetime is %v: expected at least 1s", c.SessionLifetime)
	}
	return nil
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
