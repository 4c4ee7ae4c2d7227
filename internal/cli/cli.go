// Package cli implements the client commands of the binary. Each command is a struct of flags with a Run method.
// Results go to standard output, and progress and notices to standard error.
package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/zorvane/zorvane/internal/client"
)

// attemptsPerGateway gives a call about 7 s of retries, which outlasts the restart of a gateway.
const attemptsPerGateway = 8

// tailTimeout lets a poll be repeated before its position expires, which is after 45 s.
const tailTimeout = 20 * time.Second

// Streams are the standard streams of a command.
type Streams struct {
	Input          io.Reader
	Output, Errors io.Writer
}

// printNotice writes one line to standard error.
func (s Streams) printNotice(format string, arguments ...any) {
	fmt.Fprintln(s.Errors, escapeControls(fmt.Sprintf(format, arguments...), ""))
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// ServerFlags locate the gateways.
type ServerFlags struct {
	URL    []string `default:"http://127.0.0.1:8420" help:"URL of a gateway. With several, comma-separated, a retry goes to the next."`
	CAFile string   `name:"ca-file" type:"path" help:"PEM certificates that an https gateway is verified against (default: the system's)."`
}

func (f ServerFlags) newClient(token string, onRetry func(error)) (*client.Client, error) {
	for _, address := range f.URL {
		if parsed, err := url.Parse(address); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("--url is %q: expected http://HOST:PORT or https://HOST:PORT", address)
		}
	}
	transport := client.NewTransport()
	if f.CAFile != "" {
		certificates, err := os.ReadFile(f.CAFile)
		if err != nil {
			return nil, fmt.Errorf("read --ca-file: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--ca-file %s holds no PEM certificate", f.CAFile)
		}
	}
	return client.New(client.Config{
		URLs: f.URL, Token: token, HTTPClient: &http.Client{Transport: transport}, MaxAttempts: attemptsPerGateway * len(f.URL), OnRetry: onRetry,
		TailTimeout: tailTimeout,
	}), nil
}

// KeyFlags are the flags of a tenant's commands.
type KeyFlags struct {
	ServerFlags
	Key string `help:"API key. Prefer the environment variable."`
}

func (f KeyFlags) connect(onRetry func(error)) (*client.Client, error) {
	if f.Key == "" {
		return nil, errors.New("no API key: set ZORVANE_KEY or --key; `zorvane key create TENANT` makes one")
	}
	return f.newClient(f.Key, onRetry)
}

// AdminFlags are the flags of an operator's commands.
type AdminFlags struct {
	ServerFlags
	AdminToken string `help:"Admin token. Prefer the environment variable."`
}

func (f AdminFlags) useClient(use func(*client.Client) error) error {
	if f.AdminToken == "" {
		return errors.New("no admin token: set ZORVANE_ADMIN_TOKEN or --admin-token; `zorvane dev` saves it in DATA_DIR/admin-token")
	}
	admin, err := f.newClient(f.AdminToken, nil)
	if err != nil {
		return err
	}
	return use(admin)
}

// JSONFlag switches a listing from a table to the API's JSON.
type JSONFlag struct {
	JSON bool `env:"-" help:"Print JSON."`
}

// parseTime reads an RFC 3339 time, a date, or a duration before now. It returns nil for an empty value.
func parseTime(flag, value string, now time.Time) (*time.Time, error) {
	if value == "" {
		return nil, nil
	}
	for _, layout := range []string{time.RFC3339Nano, "2006-01-02T15:04:05", time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		if parsed, err := time.Parse(layout, value); err == nil {
			return &parsed, nil
		}
	}
	if age, err := parseAge(value); err == nil {
		return new(now.Add(-age.Abs())), nil
	}
	return nil, fmt.Errorf("%s is %q: expected a time such as 2027-01-08T04:00:00Z or 2027-01-08, or an age such as 15m, 2h or 7d", flag, value)
}

// parseAge is time.ParseDuration that also reads days and weeks.
func parseAge(value string) (time.Duration, error) {
	index := strings.LastIndexAny(value, "dw")
	if index <= 0 {
		return time.ParseDuration(value)
	}
	countStart := strings.LastIndexAny(value[:index], "dw") + 1
	hours, err := time.ParseDuration(value[countStart:index] + "h")
	rest, restErr := parseAge(cmp.Or(value[:countStart]+value[index+1:], "0"))
	return hours*map[byte]time.Duration{'d': 24, 'w': 7 * 24}[value[index]] + rest, cmp.Or(err, restErr)
}
