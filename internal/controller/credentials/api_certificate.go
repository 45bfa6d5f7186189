package credentials

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/cluster/pki"
)

// joinServerName is the TLS server name with which a joining node selects the
// certificate of the cluster's authority. Only API certificates have it.
const joinServerName = "api.cirrus.internal"

// NewAPITLSConfig returns the configuration of the API listener. It serves the pair in
// certificateFile and keyFile, read at each handshake, or if they are empty a
// certificate for hosts that the cluster's authority signs.
func (c *Credentials) NewAPITLSConfig(hosts []string, certificateFile, keyFile string) (*tls.Config, error) {
	var mutex sync.Mutex
	var issued *tls.Certificate
	var issueTime time.Time
	getCertificate := func(hello *tls.ClientHelloInfo) (_ *tls.Certificate, err error) {
		if certificateFile+keyFile != "" && hello.ServerName != joinServerName {
			pair, err := tls.LoadX509KeyPair(certificateFile, keyFile)
			return &pair, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if issued == nil || time.Since(issueTime) > pki.CertificateLifetime/2 {
			issued, err = c.issueAPICertificate(hosts)
			issueTime = time.Now()
		}
		return issued, err
	}
	if _, err := getCertificate(&tls.ClientHelloInfo{}); err != nil {
		return nil, fmt.Errorf("load the API certificate: %w", err)
	}
	return &tls.Config{GetCertificate: getCertificate, NextProtos: []string{"h2", "http/1.1"}}, nil
}

func (c *Credentials) issueAPICertificate(hosts []string) (*tls.Certificate, error) {
	key, err := pki.GenerateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Cirrus API"},
		DNSNames:    []string{joinServerName},
		NotBefore:   time.Now().Add(-24 * time.Hour),
		NotAfter:    time.Now().Add(pki.CertificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, c.authorityPair.Leaf, key.Public(), c.authorityPair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{der, c.authorityPair.Leaf.Raw}, PrivateKey: key}, nil
}
