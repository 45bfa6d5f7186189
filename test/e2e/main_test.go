// Package e2e tests the main job through the public interface, on clusters of real processes.
package e2e

import (
	"strings"
	"testing"

	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func filterLines(lines []string, prefix string) (matches []string) {
	for _, line := range lines {
		if strings.HasPrefix(line, prefix) {
			matches = append(matches, line)
		}
	}
	return matches
}
