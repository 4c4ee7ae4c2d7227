package plan

// MaxMemberCount bounds the Members of a plan.
const MaxMemberCount = 32

// CanCombine reports whether Combine accepts members, which read one table.
func CanCombine(members []*Plan) bool {
	fieldCount := 0
	for _, member := range members {
		if fieldCount += len(member.NamedFields); member.Shape != Groups || len(member.Grid) == 0 {
			return false
		}
	}
	return len(members) <= MaxMemberCount && fieldCount <= maxNamedFields
}

// Combine returns a plan that computes the cells of all members in one scan. REQUIRES: there is one member, or CanCombine(members).
func Combine(members []*Plan) *Plan {
	if len(members) == 1 {
		return members[0]
	}
	combined := &Plan{Table: members[0].Table, Shape: Groups, Limit: NoLimit, TimeRange: members[0].TimeRange, Members: members}
	for _, member := range members {
		combined.TimeRange, combined.NamedFields = combined.TimeRange.Extend(member.TimeRange), append(combined.NamedFields, member.NamedFields...)
	}
	combined.Grid = Grid{{TimeRange: combined.TimeRange}}
	return combined
}

// ListMembers returns p.Members, or p if it has none.
func (p *Plan) ListMembers() []*Plan {
	if len(p.Members) == 0 {
		return []*Plan{p}
	}
	return p.Members
}

// SelectMemberFields converts a set of the NamedFields of p to one of those of ListMembers()[index].
func (p *Plan) SelectMemberFields(fields FieldSet, index int) FieldSet {
	members := p.ListMembers()
	for _, member := range members[:index] {
		fields >>= len(member.NamedFields)
	}
	return fields & (1<<len(members[index].NamedFields) - 1)
}
