package ingestapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingExcessIsolatesATenant(t *testing.T) {
	var counter excessCounter
	var results []bool
	for second, count := range []int{100_000, 99, 100, 100, 100, 0, 0} {
		results = append(results, counter.addRequests(time.Duration(second)*time.Second, count))
	}
	require.Equal(t, []bool{false, false, false, false, false, true, false}, results)
}
