package cli

import (
	"bufio"
	"context"
	"fmt"
	"strings"
)

// confirmationFlag belongs to a command that removes a tenant's events.
type confirmationFlag struct {
	Yes bool `env:"-" short:"y" help:"Do not ask for confirmation."`
}

// askConfirmation prints consequence, and reports whether the user has typed tenantID. Without a terminal, only the flag confirms.
func (f confirmationFlag) askConfirmation(ctx context.Context, streams Streams, consequence, tenantID string) bool {
	if f.Yes || !isTerminal(streams.Input) {
		return f.Yes
	}
	fmt.Fprintf(streams.Errors, "%s Type its ID to confirm: ", consequence)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(streams.Input).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return line == tenantID
	case <-ctx.Done():
		return false
	}
}
