package batch

// CountRowFields returns the number of values of the current row that count toward [MaxFieldsPerEvent].
func (b *Builder) CountRowFields() int { return b.rowFieldCount }
