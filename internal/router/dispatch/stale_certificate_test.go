package dispatch_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestStaleRouterPresentsNoCertificateOfAPreviousOwner(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.WriteOK)
	previousOwner := httptest.NewTLSServer(nil)
	previousOwner.Close()
	key, err := x509.MarshalPKCS8PrivateKey(previousOwner.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	f.Table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{
		Name: "shop.test", ServiceKey: "previous",
		CertificatePem: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: previousOwner.Certificate().Raw}),
		PrivateKeyPem:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}}})
	for _, host := range f.Hosts { // the answer of a gate that knows of the move
		host.RejectAll(failure.Unavailable, session.RetryElsewhere)
	}
	var violation error
	if conn, err := tls.Dial("tcp", f.Listeners.TLS.Addr().String(), &tls.Config{ServerName: "shop.test", InsecureSkipVerify: true}); err == nil {
		defer conn.Close()
		if conn.ConnectionState().PeerCertificates[0].Equal(previousOwner.Certificate()) {
			violation = errors.New("the router presented the stored certificate")
		}
	}
	knownbug.Expect(t, "a router without a controller presents the certificate of a moved domain's previous owner", violation)
}
