package batch

// unverifiedKeyTag is the member that holds [Header.GetUnverifiedKeyID].
const unverifiedKeyTag MemberTag = 1

// SetUnverifiedKeyID records that the gateway accepted the API key with this ID while it could not have learned of a revocation.
func (h *Header) SetUnverifiedKeyID(id string) {
	h.Members = h.Members.Append(unverifiedKeyTag, []byte(id))
}

// GetUnverifiedKeyID returns the ID that [Header.SetUnverifiedKeyID] has set, or an empty string.
func (h *Header) GetUnverifiedKeyID() string {
	id, _ := h.Members.Get(unverifiedKeyTag)
	return string(id)
}
