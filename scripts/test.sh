#!/usr/bin/env bash
# Runs the unit tests, and one workload on a real cluster, and lists what it skipped. .ci/run runs everything.
# Arguments are flags of `go test` for the unit tests.
set -euo pipefail
cd "$(dirname "$0")/.."

# As in a release, so that no C compiler is needed.
export CGO_ENABLED=${CGO_ENABLED:-0}
log_file=$(mktemp)
trap 'rm -f "$log_file"' EXIT

run_tests() {
  if ! go test -v -vet=off "$@" 2>&1 | tee "$log_file" | grep --line-buffered -E '^(ok|FAIL)\s'; then
    # Each package's output precedes its result line, so this prints only that of the failed packages.
    grep -vE '^\s*(=== |--- PASS)' "$log_file" |
      awk '/^(ok|\?)[ \t]/ { output = ""; next } { output = output $0 "\n" } /^FAIL\t/ { printf "%s", output; output = "" } END { printf "%s", output }'
    exit 1
  fi
  awk '/--- SKIP/ { print "skipped: " $3 ", which needs a program or a flag" }' "$log_file"
}

run_tests "$@" ./cmd/... ./internal/... ./test/architecture
# A process test builds the binary itself, so the test cache would miss its changes.
CGO_ENABLED=0 run_tests -count=1 -run '^TestReferenceWorkloadIsStoredOnce' ./test/e2e
echo "skipped: the other suites under test/ and web/, and the linters; .ci/run runs them"
