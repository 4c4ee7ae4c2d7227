package alerting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSelectMedianIgnoresOneWrongClock(t *testing.T) {
	for _, test := range []struct {
		own, expected int64
		others        []int64
	}{
		{own: 9000, others: []int64{100, 101, 102}, expected: 101},
		{own: 0, others: []int64{100, 101, 102}, expected: 101},
		{own: 101, others: []int64{100, 9000, 102}, expected: 102},
		{own: 9000, others: []int64{100, 9000, 102}, expected: 102},
		{own: 0, others: []int64{100, 0, 102}, expected: 100},
		{own: 100, others: []int64{0, 101}, expected: 100},
		{own: 100, others: []int64{9000}, expected: 100},
	} {
		var others []time.Time
		for _, seconds := range test.others {
			others = append(others, time.Unix(seconds, 0))
		}
		require.Equal(t, test.expected, selectMedian(time.Unix(test.own, 0), others).Unix(), "%+v", test)
	}
}
