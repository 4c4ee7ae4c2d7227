package value

// An order class is a set of values that a comparison puts in the same order as SortOrder does.
const (
	numberClass = 1 << iota
	spanIDClass
	traceIDClass
	otherTextClass
)

// FindOrderClasses returns the order classes of a number or a String as the bits of an Int, and NULL for any other kind.
// The two orders agree on values that have a class in common.
func (v Value) FindOrderClasses() Value {
	var classes int64
	if v.AsNumber().IsNumber() {
		classes = numberClass
	} else if v.Kind != String {
		return Value{}
	}
	switch isID := v.Kind == String && isHexadecimalID(v.Text); {
	case isID && len(v.Text) == spanIDSize:
		classes |= spanIDClass
	case isID:
		classes |= traceIDClass
	case classes == 0:
		classes = otherTextClass
	}
	return NewInt(classes)
}
