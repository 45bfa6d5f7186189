//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

func TestImageWithoutReferencesBecomesTheRoot(t *testing.T) {
	for name, previous := range map[string]imageChain{
		"intermediate base": {bases: []*imageFile{{}}, sharing: &pagefile.Sharing{CopiesHotPages: true}},
		"delta":             {bases: []*imageFile{{}, {}}, sharing: &pagefile.Sharing{BaseLevel: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			previous.latest = &imageFile{path: "latest"}
			var next imageChain
			next.selectBases(&previous, 0)
			require.Zero(t, next.sharing.BaseLevel)
			require.Equal(t, []*imageFile{previous.latest}, next.bases)
		})
	}
}
