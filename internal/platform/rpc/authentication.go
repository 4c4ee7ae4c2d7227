package rpc

import (
	"crypto/subtle"
	"net/http"
)

// RequireCredentials returns a handler that refuses requests without the cluster's credential.
func RequireCredentials(credentials *Credentials, next http.Handler) http.Handler {
	expected := []byte(credentials.Authorization())
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) != 1 {
			http.Error(w, "this internal listener requires the cluster's credential", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// RequireMetricsToken is RequireCredentials that also accepts the metrics token.
func RequireMetricsToken(credentials *Credentials, next http.Handler) http.Handler {
	expected, fallback := []byte("Bearer "+credentials.GetMetricsToken()), RequireCredentials(credentials, next)
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) == 1 {
			next.ServeHTTP(w, request)
		} else {
			fallback.ServeHTTP(w, request)
		}
	})
}
