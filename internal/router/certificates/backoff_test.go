package certificates

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

func TestFailingDomainStaysWithinTheLimitsOfLetsEncrypt(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		routers := []*Store{authority.startRouter(t), authority.startRouter(t)}
		authority.isFailing.Store(true)
		countOrders := func(duration, handshakeInterval time.Duration) int64 {
			initialCount := authority.orderCount.Load()
			for index := range int(duration / handshakeInterval) {
				require.Nil(t, fetchCertificate(routers[index%2]))
				time.Sleep(handshakeInterval)
			}
			return authority.orderCount.Load() - initialCount
		}
		require.EqualValues(t, 4, countOrders(time.Hour, time.Minute))
		countOrders(3*24*time.Hour, time.Hour)
		require.EqualValues(t, 3, countOrders(3*24*time.Hour, time.Hour))

		authority.isFailing.Store(false)
		routers[0].table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: testDomain, ServiceKey: "shop", StoreRevision: 9}}})
		require.NotNil(t, fetchCertificate(routers[0]), "adding the domain again ends a long back-off")
		require.False(t, authority.Exists(t.Context(), failurePrefix+testDomain))
	})
}

func TestFailuresOfOneProjectLeaveOrdersForOthers(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		router := authority.startRouter(t)
		orderCertificates := func(project string, count int) (orderCount int64) {
			initialCount := authority.orderCount.Load()
			for range count {
				name := fmt.Sprintf("%d.%s.test", time.Now().UnixMilli(), project)
				router.table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: name, ServiceKey: "web." + project}}})
				fetchCertificateFor(router, name)
				time.Sleep(time.Millisecond)
			}
			return authority.orderCount.Load() - initialCount
		}
		authority.isFailing.Store(true)
		require.EqualValues(t, projectOrderBurst, orderCertificates("failing", projectOrderBurst+10))
		time.Sleep(time.Hour)
		require.EqualValues(t, 10, orderCertificates("failing", 20))
		authority.isFailing.Store(false)
		require.EqualValues(t, projectOrderBurst+10, orderCertificates("working", projectOrderBurst+10))
	})
}

func TestExternalAccountKeyFileIsValidated(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	for content, isValid := range map[string]bool{"a-_b": true, "\uFEFFa-_b\r\n": true, "a-_bcQ==\n": true, "": false, "key: a-_b": false} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := loadExternalAccount(Options{ACMEKeyID: "id", ACMEKeyFile: path})
		require.Equal(t, isValid, err == nil, "content %q", content)
	}
	_, err := loadExternalAccount(Options{ACMEKeyID: "id"})
	require.ErrorContains(t, err, "need each other")
}
