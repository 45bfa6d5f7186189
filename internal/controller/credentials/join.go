package credentials

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// FingerprintSeparator precedes the authority's fingerprint at the end of a join token.
const FingerprintSeparator = "."

const joinTimeout = 30 * time.Second

// Join creates the data directory of a new node with a join token.
// The node's private key never leaves dataDir.
func Join(ctx context.Context, dataDir, apiURL, token string, peer pki.Peer) error {
	if !strings.Contains(apiURL, "://") {
		return fmt.Errorf("API_URL %q must have the form https://HOST:PORT", apiURL)
	}
	return CreateDataDirectory(dataDir, func() error {
		key, publicKey, err := pki.GenerateKeyPair()
		if err != nil {
			return err
		}
		response, err := requestJoin(ctx, apiURL, strings.TrimSpace(token), &cirrusv1.JoinRequest{Name: peer.Name, Role: string(peer.Role), PublicKey: publicKey})
		if err != nil {
			return fmt.Errorf("join the cluster at %s: %w", apiURL, err)
		}
		if peer.Role == pki.RoleController {
			if err := (Files{response.AuthorityCertificatePem, response.AuthorityKeyPem, response.AdminToken}).Save(dataDir); err != nil {
				return err
			}
		}
		if err := controllerlist.Save(dataDir, response.Controllers); err != nil {
			return err
		}
		_, err = pki.Install(dataDir, response.AuthorityCertificatePem, response.CertificatePem, key)
		return err
	})
}

func requestJoin(ctx context.Context, apiURL, token string, request *cirrusv1.JoinRequest) (*cirrusv1.JoinResponse, error) {
	_, fingerprint, found := strings.Cut(token, FingerprintSeparator)
	if !found {
		return nil, fmt.Errorf("the token is not a join token; create one with the scope join-%s", request.Role)
	}
	httpClient := &http.Client{Timeout: joinTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
		ServerName: joinServerName,
		// The node does not have the authority's certificate yet, so VerifyConnection
		// replaces the standard verification.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return verifyPinnedChain(state.PeerCertificates, fingerprint) },
	}}}
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return cirrusv1connect.NewJoinServiceClient(httpClient, apiURL).Join(ctx, request)
}

func verifyPinnedChain(chain []*x509.Certificate, fingerprint string) error {
	authority := chain[len(chain)-1]
	if computeFingerprint(authority) != fingerprint {
		return errors.New("the server does not belong to the cluster that issued the join token")
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: joinServerName})
	return err
}
