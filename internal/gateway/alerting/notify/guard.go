package notify

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	// dialTimeout bounds the connection to one address of a host.
	dialTimeout  = 3 * time.Second
	maxURLLength = 2048
)

// reservedNetworks are the networks that are not public, other than those that netip.Addr has a method for.
var reservedNetworks = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("34.118.224.0/20"),  // The Services of each GKE cluster, by default.
	netip.MustParsePrefix("100.64.0.0/10"),    // Carrier-grade NAT, and the pods of some Kubernetes clusters.
	netip.MustParsePrefix("168.63.129.16/32"), // Azure's host agent.
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/64"),          // Includes the deprecated forms of IPv4 addresses.
	netip.MustParsePrefix("64:ff9b:1::/48"), // Local NAT64.
	netip.MustParsePrefix("2001::/32"),      // Teredo.
	netip.MustParsePrefix("2002::/16"),      // 6to4.
	netip.MustParsePrefix("fec0::/10"),      // Site-local.
}

// nat64Network has addresses that end with the IPv4 address to which they lead.
var nat64Network = netip.MustParsePrefix("64:ff9b::/96")

// Guard connects only to public addresses and to AllowedNetworks.
//
// Invariant: Dial gets the IP address that was checked, never a name, so a second DNS answer cannot change it.
type Guard struct {
	AllowedNetworks []netip.Prefix
	Resolve         func(ctx context.Context, network, host string) ([]netip.Addr, error)
	Dial            func(ctx context.Context, network, address string) (net.Conn, error)
}

// NewGuard returns a guard that uses the system's resolver and network.
func NewGuard(allowedNetworks []netip.Prefix) *Guard {
	return &Guard{AllowedNetworks: allowedNetworks, Resolve: net.DefaultResolver.LookupNetIP, Dial: (&net.Dialer{Timeout: dialTimeout}).DialContext}
}

func (g *Guard) isAllowed(address netip.Addr) bool {
	if address = address.WithZone("").Unmap(); nat64Network.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	containsAddress := func(network netip.Prefix) bool { return network.Contains(address) }
	return slices.ContainsFunc(g.AllowedNetworks, containsAddress) ||
		address.IsGlobalUnicast() && !address.IsPrivate() && !slices.ContainsFunc(reservedNetworks, containsAddress)
}

// newRefusalError omits the address of a name, which would disclose the operator's DNS records.
func newRefusalError(host string) error {
	return fmt.Errorf("host %.100q has a loopback, private or link-local address, which the gateway's --alert-allowed-networks does not include", host)
}

// CheckURL returns an error unless text is an HTTP URL. It also refuses a host that no DNS answer can make allowed.
func (g *Guard) CheckURL(text string) error {
	parsed, err := url.Parse(text)
	switch {
	case len(text) > maxURLLength:
		return fmt.Errorf("the URL has %d bytes: the limit is %d", len(text), maxURLLength)
	case err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "":
		return fmt.Errorf("%.100q is not a URL of the form https://HOST/PATH or http://HOST/PATH", text)
	}
	host := parsed.Hostname()
	address, err := netip.ParseAddr(host)
	if strings.EqualFold(host, "localhost") {
		address, err = netip.AddrFrom4([4]byte{127, 0, 0, 1}), nil
	}
	if err == nil && !g.isAllowed(address) {
		return newRefusalError(host)
	}
	return nil
}

// dialAllowedAddress connects to the first allowed address of a host that accepts.
func (g *Guard) dialAllowedAddress(ctx context.Context, network, hostAndPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		return nil, err
	}
	addresses, err := g.Resolve(ctx, "ip", host)
	if failure, isDNSError := errors.AsType[*net.DNSError](err); isDNSError {
		return nil, fmt.Errorf("look up host %.100q: %s", host, failure.Err) // The whole error names the operator's DNS server.
	} else if err != nil {
		return nil, err
	}
	err = newRefusalError(host)
	for _, address := range addresses {
		if g.isAllowed(address) {
			var connection net.Conn
			if connection, err = g.Dial(ctx, network, net.JoinHostPort(address.Unmap().String(), port)); err == nil {
				return connection, nil
			}
		}
	}
	return nil, err
}
