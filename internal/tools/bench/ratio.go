package bench

import (
	"fmt"
	"math"
)

// Ratio is the geometric mean of several ratios, with its 95% confidence interval. Fewer than two have no interval.
type Ratio struct {
	Count int     `json:"count"`
	Mean  float64 `json:"mean"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
}

// studentQuantiles holds the 97.5th percentile of Student's t for 1 to 9 degrees of freedom. The last one is an upper bound for more.
var studentQuantiles = []float64{12.706, 4.303, 3.182, 2.776, 2.571, 2.447, 2.365, 2.306, 2.262}

// computeRatio pairs the elements of equal index. It ignores a pair with a zero, which is a block without samples.
func computeRatio(numerators, denominators []float64) (ratio Ratio) {
	var sum, squareSum float64
	for index, numerator := range numerators {
		if numerator > 0 && denominators[index] > 0 {
			logarithm := math.Log(numerator / denominators[index])
			ratio.Count, sum, squareSum = ratio.Count+1, sum+logarithm, squareSum+logarithm*logarithm
		}
	}
	count := float64(ratio.Count)
	if ratio.Count > 0 {
		ratio.Mean = math.Exp(sum / count)
	}
	if ratio.Count > 1 {
		variance := max(squareSum-sum*sum/count, 0) / (count - 1)
		margin := math.Exp(studentQuantiles[min(ratio.Count-1, len(studentQuantiles))-1] * math.Sqrt(variance/count))
		ratio.Low, ratio.High = ratio.Mean/margin, ratio.Mean*margin
	}
	return ratio
}

func (r Ratio) String() string {
	if r.Count < 2 {
		return "-"
	}
	return fmt.Sprintf("%.2f (%.2f-%.2f)", r.Mean, r.Low, r.High)
}
