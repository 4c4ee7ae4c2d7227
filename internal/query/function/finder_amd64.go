package function

import "golang.org/x/sys/cpu"

// skipToHits is skipToHitsPortably, about seven times as fast with AVX2.
func (f *Finder) skipToHits(data []byte, from, limit int) (next int, hits uint32) {
	if !cpu.X86.HasAVX2 {
		return f.skipToHitsPortably(data, from, limit)
	}
	_ = data[from : limit+finderStepSize+len(f.literal)-1 : len(data)] // The assembly checks no bounds.
	return skipToHitsAVX2(&f.test, &data[0], from, limit)
}

//go:noescape
func skipToHitsAVX2(test *hitTest, data *byte, from, limit int) (next int, hits uint32)
