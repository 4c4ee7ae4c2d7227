package rpc

import (
	"crypto/subtle"
	"net/http"
	"slices"
)

// RequireCredentials returns a handler that refuses requests without the cluster's credential.
func RequireCredentials(credentials *Credentials, next http.Handler) http.Handler {
	var accepted []string
	for _, secret := range credentials.ListSecrets() {
		accepted = append(accepted, secret.Authorization())
	}
	return requireAuthorization(accepted, next)
}

// RequireMetricsToken is RequireCredentials that also accepts the metrics token.
func RequireMetricsToken(credentials *Credentials, next http.Handler) http.Handler {
	var accepted []string
	for _, secret := range credentials.ListSecrets() {
		accepted = append(accepted, secret.Authorization(), "Bearer "+secret.GetMetricsToken())
	}
	return requireAuthorization(accepted, next)
}

func requireAuthorization(accepted []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		actual := []byte(request.Header.Get("Authorization"))
		if !slices.ContainsFunc(accepted, func(expected string) bool { return subtle.ConstantTimeCompare(actual, []byte(expected)) == 1 }) {
			http.Error(w, "this internal listener requires the cluster's credential", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, request)
	})
}
