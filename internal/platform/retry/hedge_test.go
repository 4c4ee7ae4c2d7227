package retry

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallHedgedTriesTheNextTargetAfterAFailureOrTheDelay(t *testing.T) {
	const delay = 10 * time.Second
	type target struct {
		duration time.Duration
		err      error
	}
	errFirst, errSecond := errors.New("first"), errors.New("second")
	for name, test := range map[string]struct {
		targets          []target
		expectedIndex    int
		expectedDuration time.Duration
		expectedFailures []error
	}{
		"no target":                 {nil, -1, 0, nil},
		"quick answer":              {[]target{{time.Second, nil}, {0, nil}}, 0, time.Second, nil},
		"failure":                   {[]target{{time.Second, errFirst}, {time.Second, nil}}, 1, 2 * time.Second, nil},
		"slow target":               {[]target{{time.Hour, nil}, {time.Second, nil}}, 1, delay + time.Second, nil},
		"slow answer, failed hedge": {[]target{{time.Minute, nil}, {0, errSecond}}, 0, time.Minute, nil},
		"all fail":                  {[]target{{time.Minute, errFirst}, {0, errSecond}}, -1, time.Minute, []error{errSecond, errFirst}},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			result, index, failures := CallHedged(t.Context(), test.targets, delay, func(ctx context.Context, target target) (time.Duration, error) {
				Sleep(ctx, target.duration)
				return target.duration, target.err
			})
			require.Equal(t, test.expectedIndex, index, name)
			require.Equal(t, test.expectedDuration, time.Since(start), name)
			require.Equal(t, test.expectedFailures, failures, name)
			require.True(t, index < 0 || result == test.targets[index].duration, name)
		})
	}
}
