package controller_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledArchiveUploadMayBeRepeated(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	connection, err := net.Dial("tcp", c.configs[0].APIListen)
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/artifacts HTTP/1.1\r\nHost: controller\r\nAuthorization: Bearer %s\r\nContent-Length: 1024\r\n\r\napp", c.secrets.AdminToken)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
