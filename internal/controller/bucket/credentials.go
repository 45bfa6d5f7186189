package bucket

import (
	"errors"
	"fmt"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The values of Options.Credentials.
const (
	// CredentialsKeys uses the AWS environment variables, or else the shared credentials file.
	CredentialsKeys = "keys"
	// CredentialsRole uses and refreshes the role of an EC2 instance, an ECS task or an EKS pod. It is not part of
	// the default, because outside AWS another service may answer at the metadata address.
	CredentialsRole = "role"
	// CredentialsNone sends anonymous requests.
	CredentialsNone = "none"
)

func newCredentials(source string) (*credentials.Credentials, error) {
	switch source {
	case CredentialsKeys:
		chain := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
		if value, err := chain.GetWithContext(nil); err != nil || value.AccessKeyID == "" || value.SecretAccessKey == "" {
			return nil, errors.New("found no keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or in the shared credentials file; " +
				"supply them, or set --artifact-bucket-credentials to role or none")
		}
		return chain, nil
	case CredentialsRole:
		return credentials.NewIAM(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")), nil
	case CredentialsNone:
		return credentials.NewStatic("", "", "", credentials.SignatureAnonymous), nil
	}
	return nil, fmt.Errorf("--artifact-bucket-credentials %q is not keys, role or none", source)
}
