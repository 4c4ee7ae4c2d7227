package segment

import (
	"bytes"
	"slices"
	"strings"
	"sync"
)

// These bound an absentNames to about the size of the name filter that it corrects.
const (
	maxAbsentNameCount = 48
	maxAbsentNameSize  = 64
)

// absentNames lists the latest names that a search did not find in one overflow column. The name filter of a column with
// many thousands of names contains everything, so without it each query would search the column for each of its fields.
// It is safe for concurrent use, and a nil one is empty.
type absentNames struct {
	mutex sync.Mutex
	names []string
}

func (a *absentNames) containsName(name string) bool {
	if a == nil {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Contains(a.names, name)
}

func (a *absentNames) addName(name string) {
	if a == nil || len(name) > maxAbsentNameSize {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.names) == maxAbsentNameCount {
		a.names = slices.Delete(a.names, 0, 1)
	}
	a.names = append(a.names, strings.Clone(name))
}

// hasFoldedName reports whether the overflow column in data has source.Name, with any kind. It reads only the names.
func (d *Decoder) hasFoldedName(source *Chunk, data []byte) (bool, error) {
	absent := source.overflow.absentNames
	if absent.containsName(source.Name) {
		return false, nil
	}
	isFound, err := d.searchOverflowLeaf(source, data, nameLeaf, newNameSearch(source.Name))
	if err == nil && !isFound {
		absent.addName(source.Name)
	}
	return isFound, err
}

// newNameSearch returns a search for the strings that equal fieldName.
func newNameSearch(fieldName string) Search {
	name := []byte(fieldName)
	search := Search{Match: func(text []byte) bool { return bytes.Equal(text, name) }}
	if len(name) > 0 {
		search.FindCandidate = func(text []byte, from, to int) int {
			if offset := bytes.Index(text[from:], name); offset >= 0 && from+offset < to {
				return from + offset
			}
			return -1
		}
	}
	return search
}
