//go:build production

package main

// The container image has no certificate store. A machine's own store, or SSL_CERT_FILE, takes precedence.
import _ "golang.org/x/crypto/x509roots/fallback"
