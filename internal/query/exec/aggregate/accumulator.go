package aggregate

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// accumulator holds one plan.Accumulator for all live groups.
type accumulator interface {
	// extend adds empty states up to groupCount.
	extend(groupCount int)
	// truncate removes the states from groupCount on.
	truncate(groupCount int)
	// AddRows adds row i of arguments to group groups[i]. No row is an Error.
	addRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector)
	// encode writes the state of each of groups.
	encode(out *codec.Encoder, groups []uint32)
	// merge adds the encoded state i to group groups[i].
	merge(in *codec.Decoder, groups []uint32)
	getResult(temporary *vector.Arena, aggregate plan.Aggregate, group uint32) value.Value
}

func newAccumulator(r *vector.Runtime, state plan.State, tally *numberTally) accumulator {
	switch state {
	case plan.CountState:
		return &countAccumulator{Runtime: r}
	case plan.SumState:
		return &sumAccumulator{Runtime: r}
	case plan.VarianceState:
		return &varianceAccumulator{Runtime: r}
	case plan.MinState:
		return &extremeAccumulator{Runtime: r, tally: tally}
	case plan.MaxState:
		return &extremeAccumulator{Runtime: r, tally: tally, order: value.SortOrder{Descending: true}}
	case plan.SampleState:
		return &quantileAccumulator{sampleSet: newSampleSet(r, true)}
	case plan.HistogramState:
		return &histogramAccumulator{quantileAccumulator: quantileAccumulator{sampleSet: newSampleSet(r, false)}}
	default:
		return &hyperLogLogAccumulator{Runtime: r}
	}
}

type countAccumulator struct {
	*vector.Runtime
	counts []int64
}

func (c *countAccumulator) extend(groupCount int) {
	c.counts = vector.ExtendSlice(c.Runtime, c.counts, groupCount)
}

func (c *countAccumulator) truncate(groupCount int) {
	c.counts = vector.TruncateSlice(c.counts, groupCount)
}

// addCounts adds rowCounts[i] to group groups[i]. If rowCounts is nil, it adds one.
func (c *countAccumulator) addCounts(groups, rowCounts []uint32) {
	counts := c.counts
	for index, count := range rowCounts {
		counts[groups[index]] += int64(count)
	}
	for rowCounts == nil && len(groups) > 0 {
		length, isRun := vector.MeasurePart(groups)
		if isRun {
			counts[groups[0]] += int64(length)
		} else {
			for _, group := range groups[:length] {
				counts[group]++
			}
		}
		groups = groups[length:]
	}
}

func (c *countAccumulator) addRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	argument, counts := arguments[0], c.counts
	switch {
	case argument.IsConstant && argument.GetEntry(0).Kind == value.Null:
	case argument.IsConstant && len(counts) == 1:
		counts[0] += int64(len(groups))
	case argument.IsConstant:
		c.addCounts(groups, nil)
	default:
		isPresent := temporary.NewBytes(argument.CodeLimit)
		if argument.Layout >= vector.LayoutInts {
			vector.Fill(isPresent, 1)
			clear(isPresent[argument.EntryCount:])
		} else {
			for code := range isPresent {
				isPresent[code] = vector.ToByte(argument.GetEntry(uint32(code)).Kind != value.Null)
			}
		}
		for row, code := range argument.Codes {
			counts[groups[row]] += int64(isPresent[code])
		}
	}
}

func (c *countAccumulator) encode(out *codec.Encoder, groups []uint32) {
	out.WriteInts(vector.Gather(out.Temporary.NewInts(len(groups)), c.counts, groups))
}

func (c *countAccumulator) merge(in *codec.Decoder, groups []uint32) {
	for index, count := range in.ReadInts(len(groups)) {
		c.counts[groups[index]] += count
	}
}

func (c *countAccumulator) getResult(_ *vector.Arena, _ plan.Aggregate, group uint32) value.Value {
	return value.NewInt(c.counts[group])
}

// numberSum adds integers exactly, in 128 bits. It adds floats with a second
// float that holds the rounding errors, so that the order of files changes the
// result only in rare cases, and then in the last bit.
type numberSum struct {
	intCount, floatCount int64
	high                 int64
	low                  uint64
	sum, roundingError   float64
}

func (s *numberSum) addWide(high int64, low uint64) {
	var carry uint64
	s.low, carry = bits.Add64(s.low, low, 0)
	s.high += high + int64(carry)
}

func (s *numberSum) addCompensated(number float64) {
	s.sum, s.roundingError = addWithError(s.sum, s.roundingError, number)
}

// addWithError returns sum plus number, and roundingError plus the error of that addition.
func addWithError(sum, roundingError, number float64) (newSum, newError float64) {
	total := sum + number
	added := total - sum
	return total, roundingError + ((sum - (total - added)) + (number - added))
}

// addRun adds the entries of codes, and keeps the state in registers meanwhile. argument has LayoutFloats or integers.
func (s *numberSum) addRun(argument *vector.Vector, codes []uint32) {
	count, ints, floats := int64(0), argument.Ints, argument.Floats
	if argument.Layout == vector.LayoutFloats {
		sum, roundingError := s.sum, s.roundingError
		for _, code := range codes {
			if int(code) < len(floats) {
				sum, roundingError = addWithError(sum, roundingError, floats[code])
				count++
			}
		}
		s.sum, s.roundingError, s.floatCount = sum, roundingError, s.floatCount+count
		return
	}
	// The halves of MaxFrameRows integers cannot overflow.
	var highHalves, lowHalves int64
	for _, code := range codes {
		if int(code) < len(ints) {
			highHalves, lowHalves, count = highHalves+ints[code]>>32, lowHalves+int64(uint32(ints[code])), count+1
		}
	}
	s.addWide(highHalves>>32, uint64(highHalves)<<32)
	s.addWide(0, uint64(lowHalves))
	s.intCount += count
}

// addValue adds v unless it is not a number.
func (s *numberSum) addValue(v value.Value) {
	switch v.Kind {
	case value.Int:
		s.intCount++
		s.addWide(v.Bits>>63, uint64(v.Bits))
	case value.Float:
		s.floatCount++
		s.addCompensated(v.Float())
	default:
		vector.RejectTemporal(v)
	}
}

// getResult returns the Sum or the Average.
func (s numberSum) getResult(statistic plan.Statistic) value.Value {
	if s.intCount+s.floatCount == 0 {
		return value.Value{}
	}
	total := value.NewInt(int64(s.low))
	if s.high != total.Bits>>63 {
		exact := big.NewInt(s.high)
		exact.Lsh(exact, 64).Add(exact, new(big.Int).SetUint64(s.low))
		approximation, _ := exact.Float64()
		total = value.NewFloat(approximation)
		total.Text = exact.String()
	}
	if s.floatCount > 0 {
		s.addCompensated(total.Float())
		if total = value.NewFloat(s.sum); !math.IsNaN(s.roundingError) {
			total = value.NewFloat(s.sum + s.roundingError)
		}
	}
	if statistic == plan.Average {
		return value.NewFloat(total.Float() / float64(s.intCount+s.floatCount))
	}
	return total
}

type sumAccumulator struct {
	*vector.Runtime
	sums []numberSum
}

func (a *sumAccumulator) extend(groupCount int) {
	a.sums = vector.ExtendSlice(a.Runtime, a.sums, groupCount)
}

func (a *sumAccumulator) truncate(groupCount int) { a.sums = vector.TruncateSlice(a.sums, groupCount) }

func (a *sumAccumulator) addRows(_ *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	argument := arguments[0]
	hasTypedNumbers := argument.Layout == vector.LayoutFloats || argument.Layout == vector.LayoutInts && argument.Kind == value.Int
	for codes := argument.Codes; len(codes) > 0; {
		length, isRun := vector.MeasurePart(groups[:len(codes)])
		if isRun && hasTypedNumbers {
			a.sums[groups[0]].addRun(argument, codes[:length])
		} else {
			a.addMixedRows(groups, argument, codes[:length])
		}
		groups, codes = groups[length:], codes[length:]
	}
}

// addMixedRows adds the entry codes[i] of argument to group groups[i].
func (a *sumAccumulator) addMixedRows(groups []uint32, argument *vector.Vector, codes []uint32) {
	sums := a.sums
	switch ints, floats := argument.Ints, argument.Floats; {
	case argument.Layout == vector.LayoutInts && argument.Kind == value.Int:
		for row, code := range codes {
			if int(code) < len(ints) {
				sum := &sums[groups[row]]
				sum.intCount++
				sum.addWide(ints[code]>>63, uint64(ints[code]))
			}
		}
	case argument.Layout == vector.LayoutFloats:
		for row, code := range codes {
			if int(code) < len(floats) {
				sum := &sums[groups[row]]
				sum.floatCount++
				sum.addCompensated(floats[code])
			}
		}
	default:
		for row, code := range codes {
			sums[groups[row]].addValue(argument.GetEntry(code))
		}
	}
}

// sumColumnCount is the number of fields of a numberSum, which are encoded as columns. Those of an unused kind take no space.
const sumColumnCount = 6

func (a *sumAccumulator) encode(out *codec.Encoder, groups []uint32) {
	var columns [sumColumnCount][]int64
	for index := range columns {
		columns[index] = out.Temporary.NewInts(len(groups))
	}
	for index, group := range groups {
		sum := &a.sums[group]
		// The high word is zero if it only extends the sign of the low one.
		columns[0][index], columns[1][index], columns[2][index] = sum.intCount, sum.high-int64(sum.low)>>63, int64(sum.low)
		columns[3][index], columns[4][index], columns[5][index] = sum.floatCount, int64(math.Float64bits(sum.sum)), int64(math.Float64bits(sum.roundingError))
	}
	for _, column := range columns {
		out.WriteInts(column)
	}
}

func (a *sumAccumulator) merge(in *codec.Decoder, groups []uint32) {
	var columns [sumColumnCount][]int64
	for index := range columns {
		columns[index] = in.ReadInts(len(groups))
	}
	for index, group := range groups {
		sum := &a.sums[group]
		sum.intCount, sum.floatCount = sum.intCount+columns[0][index], sum.floatCount+columns[3][index]
		sum.addWide(columns[1][index]+columns[2][index]>>63, uint64(columns[2][index]))
		sum.addCompensated(math.Float64frombits(uint64(columns[4][index])))
		sum.roundingError += math.Float64frombits(uint64(columns[5][index]))
	}
}

func (a *sumAccumulator) getResult(_ *vector.Arena, aggregate plan.Aggregate, group uint32) value.Value {
	return a.sums[group].getResult(aggregate.Statistic)
}

// moments is the state of Welford's algorithm.
type moments struct{ count, mean, squaredDeviation float64 }

func (m *moments) add(other moments) {
	if m.count == 0 && other.count > 0 {
		*m = other // The general case would multiply the square of the mean, which may overflow, by zero.
	} else if other.count > 0 {
		share, delta := other.count/(m.count+other.count), other.mean-m.mean
		m.squaredDeviation += other.squaredDeviation + delta*delta*m.count*share
		m.count, m.mean = m.count+other.count, m.mean+delta*share
	}
}

type varianceAccumulator struct {
	*vector.Runtime
	states []moments
}

func (a *varianceAccumulator) extend(groupCount int) {
	a.states = vector.ExtendSlice(a.Runtime, a.states, groupCount)
}

func (a *varianceAccumulator) truncate(groupCount int) {
	a.states = vector.TruncateSlice(a.states, groupCount)
}

func (a *varianceAccumulator) addRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	numbers, rows := arguments[0].GatherNumbers(temporary)
	groups = vector.SelectCodes(temporary, groups, rows)
	if len(a.states) > len(groups)/4 {
		for index, group := range groups {
			a.states[group].add(moments{count: 1, mean: numbers[index]})
		}
		return
	}
	// With many rows per group, two passes save a division per row. They are relative to one of the group's values, so equal values have no deviation.
	sums := vector.Fill(temporary.NewFloats(4*len(a.states)), 0)
	counts, origins, means, deviations := sums[:len(a.states)], sums[len(a.states):], sums[2*len(a.states):], sums[3*len(a.states):]
	for index, group := range groups {
		if counts[group]++; counts[group] == 1 {
			origins[group] = numbers[index]
		}
		means[group] += numbers[index] - origins[group]
	}
	for group, count := range counts {
		means[group] = origins[group] + means[group]/count
	}
	for index, group := range groups {
		deviations[group] += (numbers[index] - means[group]) * (numbers[index] - means[group])
	}
	for group, count := range counts {
		a.states[group].add(moments{count, means[group], deviations[group]})
	}
}

func (a *varianceAccumulator) encode(out *codec.Encoder, groups []uint32) {
	for _, group := range groups {
		state := &a.states[group]
		out.WriteFloat(state.count)
		out.WriteFloat(state.mean)
		out.WriteFloat(state.squaredDeviation)
	}
}

func (a *varianceAccumulator) merge(in *codec.Decoder, groups []uint32) {
	for _, group := range groups {
		a.states[group].add(moments{in.ReadFloat(), in.ReadFloat(), in.ReadFloat()})
		a.Meter.Charge(20)
	}
}

func (a *varianceAccumulator) getResult(_ *vector.Arena, aggregate plan.Aggregate, group uint32) value.Value {
	state := a.states[group]
	if aggregate.Statistic == plan.SampleVariance || aggregate.Statistic == plan.SampleDeviation {
		state.count--
	}
	if state.count <= 0 {
		return value.Value{}
	} else if math.IsNaN(state.mean) || math.IsInf(state.mean, 0) {
		return vector.NotANumber
	}
	if aggregate.Statistic == plan.SampleDeviation || aggregate.Statistic == plan.PopulationDeviation {
		return value.NewFloat(math.Sqrt(state.squaredDeviation / state.count))
	}
	return value.NewFloat(state.squaredDeviation / state.count)
}
