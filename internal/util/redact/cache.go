package redact

import (
	"runtime"
	"strings"
	"sync"
	"weak"
)

// matchers maps joined secrets to a weak.Pointer[Matcher].
var matchers sync.Map

// GetMatcher is NewMatcher, but shares the result while it is in use: it is far larger than its secrets.
func GetMatcher(secrets []string) *Matcher {
	key := strings.Join(secrets, "\n")
	if cached, exists := matchers.Load(key); exists {
		if matcher := cached.(weak.Pointer[Matcher]).Value(); matcher != nil {
			return matcher
		}
	}
	matcher := NewMatcher(secrets)
	pointer := weak.Make(matcher)
	matchers.Store(key, pointer)
	runtime.AddCleanup(matcher, func(key string) { matchers.CompareAndDelete(key, pointer) }, key)
	return matcher
}
