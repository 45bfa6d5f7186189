package publicapi

import (
	"net/http"
	"strings"

	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/model/apiheader"
)

// wrapHandler authenticates the caller, and tells it where the other controllers are.
func (s *Server) wrapHandler(handler http.Handler, scopes ...access.Scope) http.Handler {
	return s.RequireScope(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var urls []string
		for _, member := range s.Quorum.ListMembers() {
			if url := s.Store.Controllers.Get(member.Name).GetApiUrl(); url != "" {
				urls = append(urls, url)
			}
		}
		if len(urls) > 0 {
			w.Header().Set(apiheader.ControllerURLs, strings.Join(urls, ","))
		}
		if r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" { // The default of curl -d.
			r.Header.Set("Content-Type", "application/json")
		}
		handler.ServeHTTP(w, r)
	}), scopes...)
}
