// Package access authenticates API tokens, confines each to its project and scope,
// and manages tokens and projects.
package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/apiheader"
	"cirrus.example/cirrus/internal/model/naming"
)

// Scope is what a token permits.
type Scope string

// The scopes.
const (
	ScopeAdmin          Scope = "admin"
	ScopeDeploy         Scope = "deploy"
	ScopeRead           Scope = "read"
	ScopeJoinHost       Scope = "join-host"
	ScopeJoinRouter     Scope = "join-router"
	ScopeJoinController Scope = "join-controller"
)

// The two groups of scopes.
var (
	UserScopes = []Scope{ScopeAdmin, ScopeDeploy, ScopeRead}
	JoinScopes = []Scope{ScopeJoinHost, ScopeJoinRouter, ScopeJoinController}
)

// Principal is the authenticated caller.
type Principal struct {
	Scope Scope
	// Project is empty unless Scope is ScopeDeploy or ScopeRead.
	Project string
	// tokenID is empty for the token in the data directory.
	tokenID string
}

type principalKey struct{}

// GetPrincipal returns the caller of a request that passed RequireScope.
func GetPrincipal(ctx context.Context) Principal {
	principal, _ := ctx.Value(principalKey{}).(Principal)
	return principal
}

// Manager is safe for concurrent use.
type Manager struct {
	store       *store.Store
	catalog     *catalog.Catalog
	credentials *credentials.Credentials
}

// NewManager returns a manager of the tokens and projects in s.
func NewManager(s *store.Store, services *catalog.Catalog, secrets *credentials.Credentials) *Manager {
	return &Manager{store: s, catalog: services, credentials: secrets}
}

// RequireScope rejects a request, before its body is read, unless its token has one
// of scopes. handler sees every write that was committed before the request arrived.
func (m *Manager) RequireScope(handler http.Handler, scopes ...Scope) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		principal, err := m.authenticate(r.Context(), r.Header.Get("Authorization"))
		if err == nil && !slices.Contains(scopes, principal.Scope) {
			err = newScopeError(principal, scopes...)
		}
		if errors.Is(err, store.ErrUnavailable) {
			w.Header().Set(apiheader.Delivery, apiheader.DeliveryNone)
		}
		if err != nil {
			_ = errorWriter.Write(w, r, err)
			return
		}
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), principalKey{}, principal)))
	})
}

func newScopeError(principal Principal, expected ...Scope) error {
	return rpcerror.New(connect.CodePermissionDenied, "the token has scope %q, and this call needs one of %q", principal.Scope, expected)
}

func hashSecret(secret string) []byte {
	sum := sha256.Sum256([]byte(secret))
	return sum[:]
}

func (m *Manager) authenticate(ctx context.Context, header string) (Principal, error) {
	scheme, secret, _ := strings.Cut(header, " ")
	if secret = strings.TrimSpace(secret); !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return Principal{}, rpcerror.New(connect.CodeUnauthenticated, `the request has no header "Authorization: Bearer TOKEN"`)
	}
	if _, err := m.store.Sync(ctx); err != nil {
		return Principal{}, err
	}
	hash := hashSecret(secret)
	if subtle.ConstantTimeCompare(hash, hashSecret(m.credentials.AdminToken)) == 1 {
		return Principal{Scope: ScopeAdmin}, nil
	}
	id, _, _ := strings.Cut(strings.TrimPrefix(secret, tokenPrefix), "_")
	record := m.store.Tokens.Get(id)
	if subtle.ConstantTimeCompare(hash, record.GetSecretHash()) != 1 {
		record = nil
	}
	return Principal{Scope: Scope(record.GetToken().GetScope()), Project: record.GetToken().GetProject(), tokenID: id}, checkToken(record)
}

func checkToken(record *controllerv1.TokenRecord) error {
	if record == nil {
		return rpcerror.New(connect.CodeUnauthenticated, "the token is unknown or was revoked")
	}
	if expiry := record.Token.ExpireTime; expiry != nil && time.Now().After(expiry.AsTime()) {
		return rpcerror.New(connect.CodeUnauthenticated, "the token expired at %s", expiry.AsTime().Format(time.RFC3339))
	}
	return nil
}

// Reauthenticate fails if the caller's token has expired or been revoked since its call began.
// It reads the mirror, which may lag behind a revocation on another controller.
func (m *Manager) Reauthenticate(ctx context.Context) error {
	if id := GetPrincipal(ctx).tokenID; id != "" {
		return checkToken(m.store.Tokens.Get(id))
	}
	return nil
}

// SyncAndReauthenticate is Reauthenticate for every revocation that has been committed.
func (m *Manager) SyncAndReauthenticate(ctx context.Context) error {
	return m.store.CheckCommitGuard(m.guardCommits(ctx))
}

// AuthorizeProject returns the project in which the caller acts. needed is ScopeRead or ScopeDeploy.
func (m *Manager) AuthorizeProject(ctx context.Context, requested string, needed Scope) (string, error) {
	principal := GetPrincipal(ctx)
	project := cmp.Or(requested, principal.Project, naming.DefaultProject)
	if principal.Scope != ScopeAdmin && project != principal.Project {
		return "", rpcerror.New(connect.CodePermissionDenied, "the token belongs to project %q, not to %.60q", principal.Project, project)
	}
	if principal.Scope == ScopeRead && needed != ScopeRead {
		return "", newScopeError(principal, ScopeAdmin, ScopeDeploy)
	}
	// The project may have been deleted and created again while the request's body arrived.
	if err := m.Reauthenticate(ctx); err != nil {
		return "", err
	}
	_, err := m.findProject(project)
	return project, err
}

// AuthorizeListing is AuthorizeProject for a read that an admin may extend to all projects, for which it returns "".
func (m *Manager) AuthorizeListing(ctx context.Context, requested string, allProjects bool) (string, error) {
	if !allProjects {
		return m.AuthorizeProject(ctx, requested, ScopeRead)
	}
	if principal := GetPrincipal(ctx); principal.Scope != ScopeAdmin {
		return "", newScopeError(principal, ScopeAdmin)
	}
	return "", nil
}
