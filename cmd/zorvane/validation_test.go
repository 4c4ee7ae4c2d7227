//go:build unix

package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlagsBelowTheirMinimumAreRefused(t *testing.T) {
	parseArguments := func(role, flag string) error {
		const requiredFlags = " --name n --data-dir d --secret s --metastore m --object-endpoints o "
		_, err := newParser(t.Context()).Parse(strings.Fields(role + requiredFlags + flag))
		return err
	}
	require.NoError(t, parseArguments("catalog", "--scrub-interval=0"))
	require.ErrorContains(t, parseArguments("catalog", "--backup-interval=0"), "--backup-interval is 0s: expected at least 1s")
	require.ErrorContains(t, parseArguments("catalog", "--deduplication-window=0"), "--deduplication-window is 0s: expected at least 1s")
	require.ErrorContains(t, parseArguments("catalog", "--garbage-grace-period=-1s"), "--garbage-grace-period is -1s")
	require.ErrorContains(t, parseArguments("catalog", "--claim-shards=0"), "--claim-shards is 0")
	require.NoError(t, parseArguments("query-worker", "--cache-mib=0"))
	require.ErrorContains(t, parseArguments("query-worker", "--query-memory-mib=0"), "--query-memory-mib is 0")
}
