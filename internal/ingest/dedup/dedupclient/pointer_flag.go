package dedupclient

// pointerFlag is the bit of a claim's Location.Offset that says that the copy is a pointer of the bulk path.
const pointerFlag = 1 << 63

// AddPointerFlag returns the location with which a pointer at l claims. Only cluster version 3 and later may use it.
func (l Location) AddPointerFlag() Location { return Location{l.Partition, l.Offset | pointerFlag} }

// RemovePointerFlag returns the position in the queue that the location of a claim names.
func (l Location) RemovePointerFlag() Location { return Location{l.Partition, l.Offset &^ pointerFlag} }

// HasPointerFlag reports whether l is from AddPointerFlag.
func (l Location) HasPointerFlag() bool { return l.Offset&pointerFlag != 0 }
