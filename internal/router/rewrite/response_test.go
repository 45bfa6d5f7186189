package rewrite

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestEveryRefusalHasRetryAfter(t *testing.T) {
	refusals := []Refusal{NewInvalidRequest(http.StatusBadRequest, "malformed"), NewInvalidRequest(http.StatusRequestTimeout, "late")}
	for code := failure.ServiceNotFound; code <= failure.DeadlineExceeded; code++ {
		refusals = append(refusals, NewRefusal(code))
	}
	for _, refusal := range refusals {
		head, _ := refusal.Format(&session.RequestID{})
		assert.Contains(t, string(head.Text), "\r\nRetry-After: 1\r\n")
	}
}
