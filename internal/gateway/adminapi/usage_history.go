package adminapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// usagePageAttemptCount lets a listing that has begun outlast an election of the metastore.
const usagePageAttemptCount = 5

// usageRequestOptions is the parsed parameters of a usage listing.
type usageRequestOptions struct {
	selection usage.Selection
	step      string
	isCSV     bool
}

func parseUsageParameters(r *http.Request) (options usageRequestOptions, err error) {
	options = usageRequestOptions{selection: usage.SelectAll(), step: api.UsageStepHour, isCSV: strings.HasPrefix(r.Header.Get("Accept"), "text/csv")}
	var start, end time.Time
	for name, values := range r.URL.Query() {
		switch text := values[0]; {
		case len(values) > 1:
			err = errors.New("expected one value")
		case text == "" && (name == "start" || name == "end" || name == "step" || name == "format"):
		case name == "tenant":
			options.selection.TenantID, err = text, tenant.ValidateID(text)
		case name == "start":
			start, err = parseUsageTime(text)
			options.selection.FirstHour = usage.GetHour(start)
		case name == "end":
			end, err = parseUsageTime(text)
			options.selection.LastHour = usage.GetHour(end.Add(-time.Nanosecond))
		case name == "step":
			if options.step = cmp.Or(map[string]string{"1h": api.UsageStepHour, "1d": api.UsageStepDay}[text], text); getStepStart(options.step, 0) != 0 {
				err = errors.New("expected hour, day or month")
			}
		case name == "format":
			if options.isCSV = text == "csv"; !options.isCSV && text != "json" {
				err = errors.New("expected json or csv")
			}
		default:
			err = errors.New("expected only the parameters tenant, start, end, step and format")
		}
		if err != nil {
			return options, apierror.New(apierror.Invalid, "invalid_request", "parameter %.100q is %.100q: %v", name, values[0], err)
		}
	}
	if !start.IsZero() && !end.IsZero() && end.Before(start) {
		return options, apierror.New(apierror.Invalid, "invalid_request", "end is %s: expected a time after start, %s", end.Format(time.RFC3339), start.Format(time.RFC3339))
	}
	return options, nil
}

// parseUsageTime reads a time in RFC 3339, or a day or a month of UTC.
func parseUsageTime(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, time.DateOnly, "2006-01"} {
		if parsed, err := time.Parse(layout, strings.ReplaceAll(text, " ", "+")); err == nil { // An unescaped plus sign arrives as a space.
			return parsed, nil
		}
	}
	return time.Time{}, errors.New("expected a time such as 2027-01-08T04:00:00Z, a day such as 2027-01-08, or a month such as 2027-01")
}

// serveAllUsage lists the usage of any tenants, also deleted ones.
func (a *API) serveAllUsage(w http.ResponseWriter, r *http.Request) error {
	options, err := parseUsageParameters(r)
	if err != nil {
		return err
	}
	page, err := a.readUsagePage(r.Context(), options.selection)
	if err != nil {
		return err
	}
	a.streamUsage(w, r, options, page, func(string) bool { return true })
	return nil
}

// ServeUsageHistory lists the usage of the caller's incarnation.
func (a *API) ServeUsageHistory(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	options, err := parseUsageParameters(r)
	if err != nil {
		return err
	}
	if id := options.selection.TenantID; id != "" && id != caller.ID {
		return apierror.New(apierror.Forbidden, "admin_token_required", "parameter tenant is %q, and the API key is of tenant %q", id, caller.ID)
	}
	options.selection.TenantID, options.selection.Incarnation = caller.ID, caller.Incarnation
	var page *usage.Page
	if err := a.Meters.GetOrCreate(caller.Tenant).RunListing(r.Context(), func() (_ int, err error) {
		if page, err = a.readUsagePage(r.Context(), options.selection); err != nil {
			return 0, err
		}
		return page.ReadBytes, nil
	}); err != nil {
		return err
	}
	allowedNames := caller.AllowedTables.ListNames()
	a.streamUsage(w, r, options, page, func(table string) bool { return len(allowedNames) == 0 || slices.Contains(allowedNames, table) })
	return nil
}

func (a *API) readUsagePage(ctx context.Context, selection usage.Selection) (*usage.Page, error) {
	if err := a.requireClusterVersion3("usage is recorded"); err != nil {
		return nil, err
	}
	return a.Catalog.ReadUsage(ctx, selection)
}

func (a *API) requireClusterVersion3(feature string) error {
	if version := a.Views.GetView().ClusterVersion; version < release.ClusterVersion3 {
		return apierror.New(apierror.Invalid, "cluster_version_too_low", "%s from cluster version %d on, and this cluster has version %d", feature, release.ClusterVersion3, version)
	}
	return nil
}

// streamUsage writes page and those that follow it, with the tables that isTableListed accepts. It holds one page at a time.
func (a *API) streamUsage(w http.ResponseWriter, r *http.Request, options usageRequestOptions, page *usage.Page, isTableListed func(string) bool) {
	w.Header().Set("Cache-Control", "no-store")
	output := newUsageWriter(w, options)
	httpapi.StreamReply(r, func() error {
		for {
			err := usage.VisitSeries(page.Series, func(series usage.Series) error {
				if !isTableListed(series.Table) {
					return nil
				}
				return output.writeSeries(series)
			})
			if err != nil {
				return err
			}
			if options.selection.FirstTenantID = page.NextTenantID; page.NextTenantID == "" {
				return output.finishReply()
			}
			for attempt := 1; ; attempt++ {
				if page, err = a.readUsagePage(r.Context(), options.selection); err == nil {
					break
				}
				if attempt == usagePageAttemptCount || !retry.Sleep(r.Context(), time.Second) {
					return err
				}
			}
		}
	})
}
