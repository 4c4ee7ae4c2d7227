package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval is how soon a renewed certificate is used.
const certificateReloadInterval = time.Minute

// newTLSConfig returns the TLS settings of the public listener. Handshakes reload the files, so renewal needs no restart.
func newTLSConfig(certFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	initial, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load --api-tls-cert-file and --api-tls-key-file: %w", err)
	}
	var mutex sync.Mutex
	certificate, loadedAt := &initial, time.Now()
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadedAt) > certificateReloadInterval {
			loadedAt = time.Now()
			if reloaded, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				certificate = &reloaded
			} else {
				logger.Warn("cannot reload the TLS certificate; keeping the previous one", "error", err)
			}
		}
		return certificate, nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: getCertificate}, nil
}
