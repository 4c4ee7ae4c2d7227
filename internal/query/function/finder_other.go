//go:build !amd64

package function

func (f *Finder) skipToHits(data []byte, from, limit int) (next int, hits uint32) {
	return f.skipToHitsPortably(data, from, limit)
}
