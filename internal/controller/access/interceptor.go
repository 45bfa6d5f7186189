package access

import (
	"context"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

// initialTokenID names the token in the data directory in events.
const initialTokenID = "initial"

// NewInterceptor returns an interceptor for handlers behind RequireScope. It checks the token again after
// the request's message, which a client can delay, and makes each commit of the handler conditional on the token.
func (m *Manager) NewInterceptor() connect.Interceptor {
	return tokenInterceptor{m}
}

// guardCommits does not cancel ctx, so a change that was committed before a revocation is still acknowledged.
func (m *Manager) guardCommits(ctx context.Context) context.Context {
	id := GetPrincipal(ctx).tokenID
	if id == "" {
		return store.WithCallerToken(ctx, &cirrusv1.Token{Id: initialTokenID})
	}
	ctx = store.WithCallerToken(ctx, &cirrusv1.Token{Id: id, Description: m.store.Tokens.Get(id).GetToken().GetDescription()})
	return store.WithCommitGuard(ctx, func(txn *store.Transaction) error {
		record := m.store.Tokens.Get(id)
		m.store.Tokens.Expect(txn, id, record.GetStoreRevision())
		return checkToken(record)
	})
}

type tokenInterceptor struct{ manager *Manager }

func (i tokenInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := i.manager.SyncAndReauthenticate(ctx); err != nil {
			return nil, err
		}
		return next(i.manager.guardCommits(ctx), request)
	}
}

func (i tokenInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(i.manager.guardCommits(ctx), authenticatedStream{stream, func() error { return i.manager.SyncAndReauthenticate(ctx) }})
	}
}

func (tokenInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type authenticatedStream struct {
	connect.StreamingHandlerConn
	checkToken func() error
}

func (s authenticatedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return s.checkToken()
}
