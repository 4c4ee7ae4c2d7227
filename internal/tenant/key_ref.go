package tenant

// KeyRef identifies an API key.
type KeyRef struct {
	TenantID, KeyID string
}
