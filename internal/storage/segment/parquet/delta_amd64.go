package parquet

import "golang.org/x/sys/cpu"

const (
	// maxVectorWidth is the largest width at which a vectorLoadSize load holds two values, and a 64-bit lane one, at any bit offset.
	maxVectorWidth = 56
	vectorLoadSize = 16
)

// groupLayout locates 8 packed values of one width. Each pair takes one load, and a shuffle and a shift give each value a 64-bit lane.
type groupLayout struct {
	shuffles    [8][8]byte
	shifts      [8]uint64
	pairOffsets [4]uint64
	width, mask uint64
}

var groupLayouts = func() (layouts [maxVectorWidth + 1]groupLayout) {
	for width := range uint64(len(layouts)) {
		layout := &layouts[width]
		layout.width, layout.mask = width, 1<<width-1
		for index := range uint64(8) {
			layout.pairOffsets[index/2] = (index &^ 1) * width / 8
			layout.shifts[index] = index * width % 8
			for position := range uint64(8) {
				layout.shuffles[index][position] = byte(index*width/8 - layout.pairOffsets[index/2] + position)
			}
		}
	}
	return layouts
}()

// sumDeltas is sumDeltasPortably, with AVX2 for a whole miniblock that is not at the end of source.
func sumDeltas(values []int64, source []byte, width uint, previous, minDelta int64) int64 {
	if !cpu.X86.HasAVX2 || width > maxVectorWidth || len(values) != deltaMiniblockSize || len(source) < int(width)*deltaMiniblockSize/8+vectorLoadSize {
		return sumDeltasPortably(values, source, width, previous, minDelta)
	}
	sumMiniblockAVX2(&values[0], &source[0], &groupLayouts[width], previous, minDelta)
	return values[deltaMiniblockSize-1]
}

//go:noescape
func sumMiniblockAVX2(values *int64, source *byte, layout *groupLayout, previous, minDelta int64)
