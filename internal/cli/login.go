package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

const loginTimeout = 5 * time.Minute

// LoginCommand is `zorvane login`.
type LoginCommand struct {
	ServerFlags
	Tenant       string `arg:"" optional:"" help:"Tenant ID, if the user has roles in several."`
	Staff        bool   `env:"-" help:"Print a token for ZORVANE_ADMIN_TOKEN instead of one for ZORVANE_KEY."`
	RedirectPort uint16 `name:"redirect-port" default:"8421" help:"Port of the redirect URI http://127.0.0.1:PORT/, which the provider must know. 0 takes any."`
}

// Run implements the command.
func (c *LoginCommand) Run(ctx context.Context, streams Streams) error {
	gateway, err := c.newClient("", nil)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprint("127.0.0.1:", c.RedirectPort))
	if err != nil {
		return fmt.Errorf("listen on --redirect-port: %w", err)
	}
	defer listener.Close()
	redirectURI := "http://" + listener.Addr().String() + "/"
	var start api.SignInStart
	if err := gateway.CallJSON(ctx, http.MethodPost, "/auth/start", api.SignInStartRequest{RedirectURI: redirectURI}, &start); err != nil {
		return err
	}
	streams.printNotice("Open this address in a browser on this machine: %s", start.URL)
	code, err := waitForRedirect(ctx, listener, start.State)
	if err != nil {
		return err
	}
	var signIn api.SignIn
	if err := gateway.CallJSON(ctx, http.MethodPost, "/auth/finish", api.SignInFinishRequest{RedirectURI: redirectURI, Code: code, Verifier: start.Verifier}, &signIn); err != nil {
		return err
	}
	session, err := c.selectSession(signIn)
	if err != nil {
		return err
	}
	streams.printNotice("Signed in as %s, with the role %s, until %s.", signIn.User, session.Role, signIn.ExpiresAt.Format(time.RFC3339))
	_, err = fmt.Fprintln(streams.Output, session.Token)
	return err
}

// waitForRedirect returns the code of the first request that has state.
func waitForRedirect(ctx context.Context, listener net.Listener, state string) (code string, err error) {
	redirects := make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != state {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintln(w, "You can close this page, and return to zorvane login.")
		select {
		case redirects <- r.URL.Query():
		default:
		}
	})}
	go func() { _ = server.Serve(listener) }() // It ends with Shutdown.
	defer func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = server.Shutdown(ctx) // It lets the page reach the browser.
	}()
	select {
	case parameters := <-redirects:
		if parameters.Has("error") {
			return "", fmt.Errorf("the provider refused the sign-in: %.100s %.300s", parameters.Get("error"), parameters.Get("error_description"))
		}
		return parameters.Get("code"), nil
	case <-time.After(loginTimeout):
		return "", fmt.Errorf("the sign-in was not finished within %v", loginTimeout)
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (c *LoginCommand) selectSession(signIn api.SignIn) (api.Session, error) {
	switch {
	case c.Staff && signIn.Staff != nil:
		return *signIn.Staff, nil
	case c.Staff:
		return api.Session{}, fmt.Errorf("user %s has no role as staff", signIn.User)
	case len(signIn.Tenants) == 0:
		return api.Session{}, errors.New("the user has a role only as staff: pass --staff")
	}
	var ids []string
	for _, session := range signIn.Tenants {
		if session.Tenant == c.Tenant || c.Tenant == "" && len(signIn.Tenants) == 1 {
			return session, nil
		}
		ids = append(ids, session.Tenant)
	}
	return api.Session{}, fmt.Errorf("name one of the tenants in which user %s has a role: %s", signIn.User, strings.Join(ids, ", "))
}
