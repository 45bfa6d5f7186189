package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// A token is cirrus_ID_RANDOM. The store has only its hash.
	tokenPrefix          = "cirrus_"
	tokenIDLength        = 12
	defaultJoinTTL       = time.Hour
	maxDescriptionLength = 200
)

// CreateToken implements a call of the admin API.
func (m *Manager) CreateToken(ctx context.Context, request *cirrusv1.CreateTokenRequest) (*cirrusv1.CreateTokenResponse, error) {
	token, err := newToken(request)
	if err != nil {
		return nil, err
	}
	secret := tokenPrefix + token.Id + "_" + rand.Text()
	if slices.Contains(JoinScopes, Scope(token.Scope)) {
		secret += credentials.FingerprintSeparator + m.credentials.Fingerprint
	}
	_, err = m.store.Update(ctx, func(txn *store.Transaction) error {
		m.store.Tokens.Put(txn, token.Id, &controllerv1.TokenRecord{Token: token, SecretHash: hashSecret(secret)})
		if token.Project == "" {
			return nil
		}
		project, err := m.findProject(token.Project)
		if project.GetDeleting() {
			return rpcerror.NewFailedPrecondition("project %q is being deleted", token.Project)
		}
		m.store.Projects.Expect(txn, token.Project, project.GetStoreRevision())
		return err
	})
	return &cirrusv1.CreateTokenResponse{Token: token, Secret: secret}, err
}

func newToken(request *cirrusv1.CreateTokenRequest) (*cirrusv1.Token, error) {
	scope, ttl := cmp.Or(Scope(strings.ToLower(request.Scope)), ScopeDeploy), request.Ttl.AsDuration()
	token := &cirrusv1.Token{
		Id:          strings.ToLower(rand.Text()[:tokenIDLength]),
		Scope:       string(scope),
		Description: request.Description,
		CreateTime:  timestamppb.Now(),
	}
	switch scopes := slices.Concat(UserScopes, JoinScopes); {
	case !slices.Contains(scopes, scope):
		return nil, rpcerror.NewInvalidArgument("scope %.40q is not one of %q", request.Scope, scopes)
	case len(request.Description) > maxDescriptionLength:
		return nil, rpcerror.NewInvalidArgument("description has %d bytes, above the maximum of %d", len(request.Description), maxDescriptionLength)
	case ttl < 0:
		return nil, rpcerror.NewInvalidArgument("ttl %v is negative", ttl)
	case scope == ScopeDeploy || scope == ScopeRead:
		token.Project = cmp.Or(request.Project, naming.DefaultProject)
	case request.Project != "":
		return nil, rpcerror.NewInvalidArgument("a token with scope %q applies to the whole cluster, so it cannot have a project", scope)
	case scope != ScopeAdmin:
		ttl = cmp.Or(ttl, defaultJoinTTL)
	}
	if ttl > 0 {
		token.ExpireTime = timestamppb.New(time.Now().Add(ttl))
	}
	return token, nil
}

// ListTokens implements a call of the admin API.
func (m *Manager) ListTokens(_ context.Context, request *cirrusv1.ListTokensRequest) (*cirrusv1.ListTokensResponse, error) {
	response := &cirrusv1.ListTokensResponse{}
	for _, record := range m.store.Tokens.List() {
		if request.Project == "" || record.Token.Project == request.Project {
			response.Tokens = append(response.Tokens, record.Token)
		}
	}
	slices.SortFunc(response.Tokens, func(a, b *cirrusv1.Token) int { return a.CreateTime.AsTime().Compare(b.CreateTime.AsTime()) })
	return response, nil
}

// RevokeToken implements a call of the admin API.
func (m *Manager) RevokeToken(ctx context.Context, request *cirrusv1.RevokeTokenRequest) (*cirrusv1.RevokeTokenResponse, error) {
	if m.store.Tokens.Get(request.Id) == nil {
		// The precision keeps a token that was pasted in place of its ID out of the message.
		return nil, rpcerror.NewNotFound("no token has the ID %.16q", request.Id)
	}
	return &cirrusv1.RevokeTokenResponse{}, m.store.Tokens.DeleteKeys(ctx, []string{request.Id})
}
