package notify

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// fakeNetwork resolves names from a map, and serves every connection over a pipe. It opens no socket.
type fakeNetwork struct {
	records     map[string][]string
	connections chan net.Conn
	mutex       sync.Mutex // Guards dialed.
	dialed      []string
}

func (n *fakeNetwork) Accept() (net.Conn, error) {
	if connection, isOpen := <-n.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (n *fakeNetwork) Close() error   { close(n.connections); return nil }
func (n *fakeNetwork) Addr() net.Addr { return &net.TCPAddr{} }

func startFakeNetwork(t *testing.T, records map[string][]string, handler http.HandlerFunc, allowed ...netip.Prefix) (*fakeNetwork, *Sender) {
	n := &fakeNetwork{records: records, connections: make(chan net.Conn)}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(n) }()
	t.Cleanup(func() { _ = server.Close() })
	return n, NewSender(&Guard{
		AllowedNetworks: allowed,
		Resolve: func(_ context.Context, _, host string) (addresses []netip.Addr, _ error) {
			if address, err := netip.ParseAddr(host); err == nil {
				return []netip.Addr{address}, nil
			}
			for _, text := range n.records[host] {
				addresses = append(addresses, netip.MustParseAddr(text))
			}
			return addresses, nil
		},
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			client, server := net.Pipe()
			n.dialed = append(n.dialed, address)
			n.connections <- server
			return client, nil
		},
	})
}

const publicAddress = "203.0.113.7"

var refusedAddresses = []string{
	"127.0.0.1", "127.8.8.8", "0.0.0.0", "0.1.2.3", "10.1.2.3", "172.16.0.1", "192.168.1.1", "169.254.10.20", "100.64.1.1", "34.118.224.1", "34.118.239.254", "224.0.0.1", "255.255.255.255",
	"::1", "::", "fe80::1", "fe80::1%eth0", "fd00::1", "fec0::1", "ff02::1", "::ffff:10.0.0.1", "::10.0.0.1", "64:ff9b::10.0.0.1", "2002:a00:1::1",
}

func TestGuardRefusesLiteralsAndDNSAnswersThatAreNotPublic(t *testing.T) {
	for _, address := range refusedAddresses {
		network, sender := startFakeNetwork(t, map[string][]string{"hook.test": {address}}, func(http.ResponseWriter, *http.Request) {})
		err := sender.SendToWebhook(t.Context(), "http://hook.test/secret", "", Alert{})
		require.ErrorContains(t, err, "--alert-allowed-networks", address)
		require.NotContains(t, err.Error(), "secret")
		require.Empty(t, network.dialed, address)
		require.Error(t, new(Guard).CheckURL("http://"+net.JoinHostPort(address, "80")), address)
	}
	require.Error(t, new(Guard).CheckURL("http://LocalHost:9093"))
	for _, text := range []string{"", "hook.test/a", "ftp://hook.test", "http:///a", "http://a b/"} {
		require.ErrorContains(t, new(Guard).CheckURL(text), "is not a URL", text)
	}
}

func TestGuardDialsOnlyTheAllowedAddressesOfAName(t *testing.T) {
	records := map[string][]string{"mixed.test": {"10.0.0.1", "::ffff:" + publicAddress}, "internal.test": {"10.9.0.1"}, "nat.test": {"64:ff9b::" + publicAddress}}
	network, sender := startFakeNetwork(t, records, func(http.ResponseWriter, *http.Request) {}, netip.MustParsePrefix("10.9.0.0/16"))
	for _, host := range []string{"mixed.test", "internal.test", "nat.test"} {
		require.NoError(t, sender.SendToWebhook(t.Context(), "http://"+host, "", Alert{}))
	}
	require.Equal(t, []string{publicAddress + ":80", "10.9.0.1:80", "[64:ff9b::cb00:7107]:80"}, network.dialed)
}

func TestRedirectsAreGuardedAndKeepTheMethod(t *testing.T) {
	records := map[string][]string{"hook.test": {publicAddress}, "internal.test": {"192.168.0.1"}}
	network, sender := startFakeNetwork(t, records, func(w http.ResponseWriter, r *http.Request) {
		var status int
		if _, err := fmt.Sscan(r.URL.Query().Get("status"), &status); err == nil {
			http.Redirect(w, r, r.URL.Query().Get("to"), status)
		}
	})
	sendVia := func(status int, target string) error {
		return sender.SendToWebhook(t.Context(), fmt.Sprintf("http://hook.test/?status=%d&to=%s", status, target), "", Alert{})
	}
	require.NoError(t, sendVia(http.StatusTemporaryRedirect, "http://hook.test/other"))
	require.ErrorContains(t, sendVia(http.StatusTemporaryRedirect, "http://internal.test/"), "--alert-allowed-networks")
	require.ErrorContains(t, sendVia(http.StatusPermanentRedirect, "http://10.0.0.1/"), "--alert-allowed-networks")
	require.ErrorContains(t, sendVia(http.StatusFound, "http://hook.test/other"), "status 302")
	require.Subset(t, []string{publicAddress + ":80"}, network.dialed)
}
