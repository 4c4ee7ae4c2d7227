package api

import (
	"fmt"
	"net"
)

// minAdminTokenLength applies if other machines can reach the API, because nothing limits their guesses.
const minAdminTokenLength = 16

// CheckAdminToken returns an error if token is too short for a public API on listenAddress.
func CheckAdminToken(token, listenAddress string) error {
	if len(token) < minAdminTokenLength && !isLoopbackAddress(listenAddress) {
		return fmt.Errorf("--admin-token has length %d: expected at least %d, because the API's address %s is not a loopback address",
			len(token), minAdminTokenLength, listenAddress)
	}
	return nil
}

func isLoopbackAddress(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && resolved.IP.IsLoopback()
}
