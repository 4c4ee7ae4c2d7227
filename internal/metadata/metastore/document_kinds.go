package metastore

import (
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

// DocumentKind is one kind of tenants' documents. Each kind has its own IDs and limits, and all share the budgets of tenant space.
type DocumentKind struct {
	// MaxBytes is the maximum size of one definition, and MaxCount the maximum number of documents per tenant.
	MaxBytes, MaxCount int
	// name and pluralName are in snake case, and part of error codes.
	name, pluralName  string
	prefix            string
	minClusterVersion int
	// featureName, if set, says what needs minClusterVersion, in place of pluralName.
	featureName string
}

// The kinds of documents. Each must be in documentKinds and in docs/formats/metadata.md.
var (
	DashboardKind  = DocumentKind{MaxBytes: 64 << 10, MaxCount: 200, name: "dashboard", pluralName: "dashboards", prefix: schema.DashboardPrefix}
	AlertKind      = newDocumentKind("alert", "alerts", 16<<10, 1000)
	AlertStateKind = newDocumentKind("alert_state", "alert_states", 256<<10, 2000)
	SearchKind     = newDocumentKind("search", "searches", 16<<10, 500)
	SilenceKind    = newDocumentKind("silence", "silences", 4<<10, 500)
	RulesKind      = newDocumentKind("rules", "rules", 16<<10+256, 1) // The list, and the versions of its searches.
)

// documentKinds are counted in a tenant's account, and deleted with the tenant.
var documentKinds = []DocumentKind{DashboardKind, AlertKind, AlertStateKind, SilenceKind, SearchKind, RulesKind}

// newDocumentKind returns a kind that is written from cluster version 3 on.
func newDocumentKind(name, pluralName string, maxBytes, maxCount int) DocumentKind {
	return DocumentKind{
		MaxBytes: maxBytes, MaxCount: maxCount, name: name, pluralName: pluralName,
		prefix: schema.DocumentPrefix + name + "/", minClusterVersion: release.ClusterVersion3,
	}
}

// RequireVersion3 returns the kind for a document with members that need cluster version 3.
func (k DocumentKind) RequireVersion3(featureName string) DocumentKind {
	k.minClusterVersion, k.featureName = release.ClusterVersion3, featureName
	return k
}

// formatName returns the name for messages.
func (k DocumentKind) formatName() string { return strings.ReplaceAll(k.name, "_", " ") }

func (k DocumentKind) formatPrefix(owner tenant.Ref) string {
	return formatTenantPath(k.prefix, owner) + "/"
}
