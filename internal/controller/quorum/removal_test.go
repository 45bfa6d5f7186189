package quorum

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
)

// statusTransport answers for the controller that a request's host names, after its count of timeouts.
type statusTransport map[string]*int

func (s statusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	timeoutCount := s[request.URL.Host]
	if *timeoutCount > 0 {
		*timeoutCount--
		return nil, os.ErrDeadlineExceeded
	}
	body, err := proto.Marshal(&controllerv1.Status{Name: request.URL.Host, IsMemberRunning: true})
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestOneMissedPollDoesNotRefuseARemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := []*controllerv1.Member{{Id: 1, Name: "a", ClusterAddress: "a"}, {Id: 2, Name: "b", ClusterAddress: "b"}, {Id: 3, Name: "c", ClusterAddress: "c"}}
		checkRemoval := func(timeoutCount int) error {
			transport := statusTransport{"a": new(int), "b": &timeoutCount, "c": new(int)}
			member := &Member{config: Config{ClusterAddress: "a"}, storedMembers: members, httpClient: &http.Client{Transport: transport}}
			return member.CheckMajorityWithout(t.Context(), members[2])
		}
		require.NoError(t, checkRemoval(1))
		require.ErrorContains(t, checkRemoval(1000), "1 of 2 voters")
	})
}
