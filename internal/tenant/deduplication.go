package tenant

import "fmt"

// maxFieldNameBytes is the limit on the name of a field of an event.
const maxFieldNameBytes = 1024

// KeylessPolicy is the value of the limit deduplicate_keyless.
type KeylessPolicy string

// The values of [KeylessPolicy].
const (
	// KeylessAuto deduplicates a keyless request if its body identifies itself.
	KeylessAuto   KeylessPolicy = "auto"
	KeylessAlways KeylessPolicy = "always"
	KeylessNever  KeylessPolicy = "never"
)

// AppliesTo reports whether a keyless request is deduplicated.
func (p KeylessPolicy) AppliesTo(isSelfIdentifying bool) bool {
	return p == KeylessAlways || p != KeylessNever && isSelfIdentifying
}

func (p KeylessPolicy) validate() error {
	if p == KeylessAuto || p == KeylessAlways || p == KeylessNever {
		return nil
	}
	return fmt.Errorf("limit deduplicate_keyless is %q: expected %q, %q or %q", p, KeylessAuto, KeylessAlways, KeylessNever)
}

func validateEventIDField(name string) error {
	if name == "_time" || len(name) > maxFieldNameBytes {
		return fmt.Errorf("limit event_id_field is %.64q: expected a field name other than _time, of at most %d bytes", name, maxFieldNameBytes)
	}
	return nil
}
