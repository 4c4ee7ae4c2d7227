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

// CheckPlaintextAddress returns an error if other machines can reach listenAddress, the value of flag, on which keys would arrive
// without TLS. An empty address is no listener.
func CheckPlaintextAddress(flag, listenAddress string) error {
	if listenAddress == "" || isLoopbackAddress(listenAddress) {
		return nil
	}
	return fmt.Errorf("%s %s is not a loopback address, so keys and events would cross the network unencrypted: set --api-allow-plaintext "+
		"if the network is trusted, or run `zorvane gateway` with --api-tls-cert-file and --api-tls-key-file", flag, listenAddress)
}
