package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startSignatureServer clears the AWS variables, and points the metadata endpoint at a mock whose keys have expired.
// The result opens the bucket, and returns the Authorization field of one request.
func startSignatureServer(t *testing.T) (open func(source string) (sign func() string, err error)) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	var keyCount atomic.Int64
	signatures := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/latest/api/token", "/latest/meta-data/iam/security-credentials/":
			fmt.Fprint(w, "name")
		case "/latest/meta-data/iam/security-credentials/name":
			fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": "role-%d", "SecretAccessKey": "secret", "Expiration": %q}`,
				keyCount.Add(1), time.Now().Add(-time.Hour).Format(time.RFC3339))
		default:
			signatures <- r.Header.Get("Authorization")
			fmt.Fprint(w, "<ListBucketResult/>")
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.URL)
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "credentials"))
	return func(source string) (func() string, error) {
		bucket, err := Open(Options{URL: server.URL + "/artifacts", Region: "eu-test-1", Credentials: source}, "cluster")
		return func() string {
			_, err := bucket.IsEmpty(t.Context())
			require.NoError(t, err)
			return <-signatures
		}, err
	}
}

func TestKeysComeFromTheEnvironmentOrTheFile(t *testing.T) {
	open := startSignatureServer(t)
	_, err := open(CredentialsKeys)
	require.ErrorContains(t, err, "found no keys", "the default is neither anonymous nor a role")

	content := "[default]\naws_access_key_id = file\naws_secret_access_key = secret\n"
	require.NoError(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte(content), 0o600))
	sign, err := open(CredentialsKeys)
	require.NoError(t, err)
	require.Regexp(t, `Credential=file/\d+/eu-test-1/s3/`, sign())

	t.Setenv("AWS_ACCESS_KEY_ID", "variable")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	sign, err = open(CredentialsKeys)
	require.NoError(t, err)
	require.Contains(t, sign(), "Credential=variable/")

	sign, err = open(CredentialsNone)
	require.NoError(t, err)
	require.Empty(t, sign())
}

func TestExpiredKeysOfARoleAreRefreshed(t *testing.T) {
	sign, err := startSignatureServer(t)(CredentialsRole)
	require.NoError(t, err)
	firstKey, _, _ := strings.Cut(sign(), "/")
	require.Contains(t, firstKey, "Credential=role-")
	require.NotContains(t, sign(), firstKey+"/")
}
