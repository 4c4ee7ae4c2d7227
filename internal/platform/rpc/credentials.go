package rpc

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"time"
)

// ServerName is the name in every node's certificate. Nodes authenticate the
// cluster, not a host, so clients verify this name instead of the address.
const ServerName = "node.zorvane.internal"

// MinSecretLength is the minimum length of a cluster secret in bytes.
const MinSecretLength = 16

// Credentials holds everything that is derived from the cluster secret. Each
// node derives the same certificate authority and signs its own certificate,
// so mutual TLS needs no files and no validity period that a clock could miss.
type Credentials struct {
	// AuthorityPEM, CertificatePEM and KeyPEM serve libraries that read TLS material from files.
	AuthorityPEM, CertificatePEM, KeyPEM []byte

	secret      string
	token       string
	authorities *x509.CertPool
	certificate tls.Certificate
	// accepted is nil outside a rotation of the secret.
	accepted *Credentials
}

// NewCredentials derives credentials from secret. The certificate names
// ServerName, loopback and hosts.
func NewCredentials(secret string, hosts ...string) (*Credentials, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the cluster secret has %d bytes: the minimum is %d", len(secret), MinSecretLength)
	}
	c := &Credentials{secret: secret, authorities: x509.NewCertPool()}
	c.token = "Bearer " + hex.EncodeToString(c.DeriveKey("rpc token"))

	authorityKey := ed25519.NewKeyFromSeed(c.DeriveKey("certificate authority"))
	authority := newCertificateTemplate(1, "Zorvane cluster")
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	nodeKey := ed25519.NewKeyFromSeed(c.DeriveKey("node key"))
	leaf := newCertificateTemplate(2, ServerName)
	leaf.KeyUsage = x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range append([]string{ServerName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, address)
		} else if host != "" {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}

	var err error
	if c.AuthorityPEM, err = signCertificate(authority, authority, authorityKey, authorityKey); err != nil {
		return nil, err
	}
	if c.CertificatePEM, err = signCertificate(leaf, authority, nodeKey, authorityKey); err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(nodeKey)
	if err != nil {
		return nil, fmt.Errorf("encode the node key: %w", err)
	}
	c.KeyPEM = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	c.authorities.AppendCertsFromPEM(c.AuthorityPEM)
	c.certificate, err = tls.X509KeyPair(c.CertificatePEM, c.KeyPEM)
	return c, err
}

func newCertificateTemplate(serialNumber int64, commonName string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(serialNumber),
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

func signCertificate(subject, issuer *x509.Certificate, subjectKey, issuerKey ed25519.PrivateKey) ([]byte, error) {
	der, err := x509.CreateCertificate(rand.Reader, subject, issuer, subjectKey.Public(), issuerKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %q: %w", subject.Subject.CommonName, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), nil
}

// DeriveKey returns 32 bytes that depend only on the secret and purpose.
func (c *Credentials) DeriveKey(purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(c.secret))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// ServerTLSConfig returns a configuration that presents the node's certificate and requires one from the client.
func (c *Credentials) ServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		ClientCAs:    c.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// ClientTLSConfig returns a configuration that accepts only nodes of this cluster.
func (c *Credentials) ClientTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		RootCAs:      c.authorities,
		ServerName:   ServerName,
	}
}

// Authorization returns the Authorization header that internal listeners require.
func (c *Credentials) Authorization() string { return c.token }

// GetMetricsToken returns a bearer token that allows only GET /metrics. Neither the secret nor another key can be derived from it.
func (c *Credentials) GetMetricsToken() string {
	return hex.EncodeToString(c.DeriveKey("metrics token"))
}
