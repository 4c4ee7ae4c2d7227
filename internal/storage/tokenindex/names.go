package tokenindex

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The prefixes of object names. Headers have their own, so that a query lists no parts.
const (
	ObjectPrefix = "indexes/"
	HeaderPrefix = ObjectPrefix + "headers/"
	PartPrefix   = ObjectPrefix + "parts/"
)

// Description is what the name of a header says about its index.
type Description struct {
	Tenant tenant.Ref
	Table  tenant.Table
	// MinTime and MaxTime bound _time in the covered files inclusively, in Unix nanoseconds.
	MinTime, MaxTime int64
	// CreationTime has a precision of seconds.
	CreationTime time.Time
}

// ListedHeader is the object of a header.
type ListedHeader struct {
	objstore.Object
	Size int64
	Description
}

// FormatDirectory returns the part of the names of a table's headers and parts that follows their prefix.
func FormatDirectory(owner tenant.Ref, table tenant.Table) string {
	return fmt.Sprintf("%s.%d/%s/", owner.ID, owner.Incarnation, table)
}

// NewHeaderName returns a unique name.
func (d *Description) NewHeaderName() string {
	return fmt.Sprintf("%s%s%d_%d_%d_%s", HeaderPrefix, FormatDirectory(d.Tenant, d.Table), d.MinTime, d.MaxTime, d.CreationTime.Unix(), rand.Text())
}

// NewPartName returns a unique name for a part of an index of the table.
func NewPartName(owner tenant.Ref, table tenant.Table) string {
	return PartPrefix + FormatDirectory(owner, table) + rand.Text()
}

// ParseTenant returns the tenant in the name of a header or a part.
func ParseTenant(name string) (owner tenant.Ref, isValid bool) {
	elements := strings.Split(name, "/")
	if len(elements) != 5 {
		return owner, false
	}
	id, number, _ := strings.Cut(elements[2], ".")
	incarnation, err := strconv.ParseUint(number, 10, 64)
	return tenant.Ref{ID: id, Incarnation: incarnation}, err == nil
}

// ParseHeaderName is the inverse of [Description.NewHeaderName].
func ParseHeaderName(name string) (d Description, isValid bool) {
	if d.Tenant, isValid = ParseTenant(name); !isValid || !strings.HasPrefix(name, HeaderPrefix) {
		return d, false
	}
	elements, seconds := strings.Split(name, "/"), int64(0)
	table, tableErr := tenant.ParseTable(elements[3])
	_, err := fmt.Sscanf(strings.ReplaceAll(elements[4], "_", " "), "%d %d %d", &d.MinTime, &d.MaxTime, &seconds)
	d.Table, d.CreationTime = table, time.Unix(seconds, 0)
	return d, tableErr == nil && err == nil
}
