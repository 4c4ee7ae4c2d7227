// Package notify sends alerts to webhooks and Alertmanagers, at addresses that a [Guard] allows.
package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	requestTimeout    = 10 * time.Second
	maxRedirectCount  = 3
	maxReplyBytes     = 64 << 10
	maxIdleCount      = 256
	idleTimeout       = 90 * time.Second
	alertmanagerPath  = "api/v2/alerts"
	maxErrorRuneCount = 300
	// firingLifetime is how long an Alertmanager keeps an alert firing without a further message. An outage must not resolve it.
	firingLifetime = 24 * time.Hour
)

// The values of Alert.Status.
const (
	StatusFiring   = "firing"
	StatusResolved = "resolved"
)

// Alert is an element of "alerts" in Alertmanager's webhook message.
type Alert struct {
	Status       string            `json:"status,omitempty"`
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL"`
	Fingerprint  string            `json:"fingerprint,omitempty"`
}

// WebhookMessage is version 4 of Alertmanager's webhook message.
type WebhookMessage struct {
	Version           string            `json:"version"`
	GroupKey          string            `json:"groupKey"`
	TruncatedAlerts   int               `json:"truncatedAlerts"`
	Status            string            `json:"status"`
	Receiver          string            `json:"receiver"`
	GroupLabels       map[string]string `json:"groupLabels"`
	CommonLabels      map[string]string `json:"commonLabels"`
	CommonAnnotations map[string]string `json:"commonAnnotations"`
	ExternalURL       string            `json:"externalURL"`
	Alerts            []Alert           `json:"alerts"`
}

// Sender posts notifications. Its errors have neither the path of a URL, which can be a secret, nor the body of a reply.
// It is safe for concurrent use.
type Sender struct {
	client *http.Client
}

// NewSender returns a sender that makes every connection through guard. It uses no proxy, which would connect for it.
func NewSender(guard *Guard) *Sender {
	return &Sender{&http.Client{
		Timeout: requestTimeout,
		Transport: &http.Transport{
			DialContext: guard.dialAllowedAddress, TLSHandshakeTimeout: requestTimeout, MaxResponseHeaderBytes: maxReplyBytes,
			MaxIdleConns: maxIdleCount, MaxIdleConnsPerHost: maxIdleCount, IdleConnTimeout: idleTimeout,
		},
		CheckRedirect: func(request *http.Request, earlier []*http.Request) error {
			if request.Method != http.MethodPost || len(earlier) > maxRedirectCount {
				return http.ErrUseLastResponse // A GET that succeeds would count as a delivery.
			}
			request.Header.Del("Referer")
			return nil
		},
	}}
}

// Close closes the idle connections.
func (s *Sender) Close() { s.client.CloseIdleConnections() }

// SendToWebhook posts alert as a group of its own, as an Alertmanager does that groups by all labels.
func (s *Sender) SendToWebhook(ctx context.Context, webhookURL, externalURL string, alert Alert) error {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(alert.Labels)) {
		pairs = append(pairs, fmt.Sprintf("%s=%q", name, alert.Labels[name]))
	}
	return s.postJSON(ctx, webhookURL, fmt.Sprintf("%s-%d-%s", alert.Fingerprint, alert.StartsAt.UnixMilli(), alert.Status), WebhookMessage{
		Version: "4", GroupKey: "{}:{" + strings.Join(pairs, ", ") + "}", Status: alert.Status, Receiver: "zorvane",
		GroupLabels: alert.Labels, CommonLabels: alert.Labels, CommonAnnotations: alert.Annotations, ExternalURL: externalURL, Alerts: []Alert{alert},
	})
}

// SendToAlertmanager posts alerts to the API of the Alertmanager at baseURL. The caller repeats them.
func (s *Sender) SendToAlertmanager(ctx context.Context, baseURL string, alerts []Alert, now time.Time) error {
	parsed, err := url.Parse(baseURL)
	if err != nil {
		return errors.New("the URL is invalid")
	}
	parsed.Path = strings.TrimSuffix(strings.TrimSuffix(parsed.Path, "/"), alertmanagerPath)
	posted := make([]Alert, len(alerts))
	for index, alert := range alerts {
		posted[index] = Alert{
			Labels: convertNames(alert.Labels), Annotations: convertNames(alert.Annotations), StartsAt: alert.StartsAt, EndsAt: alert.EndsAt, GeneratorURL: alert.GeneratorURL,
		}
		if alert.Status == StatusFiring {
			posted[index].EndsAt = now.Add(firingLifetime)
		}
	}
	return s.postJSON(ctx, parsed.JoinPath(alertmanagerPath).String(), "", posted)
}

var invalidCharacterPattern = regexp.MustCompile(`[^A-Za-z0-9_]`)

// ConvertName returns name with an underscore for each character that an Alertmanager refuses in the name of a label, and before a leading digit.
func ConvertName(name string) string {
	if strings.IndexAny(name, "0123456789") == 0 {
		name = "_" + name
	}
	return invalidCharacterPattern.ReplaceAllString(name, "_")
}

func convertNames(values map[string]string) map[string]string {
	converted := make(map[string]string, len(values))
	for name, value := range values {
		converted[ConvertName(name)] = value
	}
	return converted
}

func (s *Sender) postJSON(ctx context.Context, target, idempotencyKey string, message any) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
	if err != nil {
		return errors.New("the URL is invalid")
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "User-Agent": {"Zorvane"}}
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	} else {
		request.Close = true // Each replica of an Alertmanager needs the repetitions, and a load balancer may choose one only for a new connection.
	}
	response, err := s.client.Do(request)
	if failure, isURLError := errors.AsType[*url.Error](err); isURLError {
		return fmt.Errorf("POST to %s: %.*s", request.URL.Host, maxErrorRuneCount, failure.Err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxReplyBytes) // The connection can then be reused.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("POST to %s: the reply has status %d", request.URL.Host, response.StatusCode)
	}
	return nil
}
