package http1

import (
	"bytes"
	"iter"
)

// UpgradeProtocol classifies one element of an Upgrade field.
type UpgradeProtocol uint8

// The values of UpgradeProtocol.
const (
	UpgradeOther UpgradeProtocol = iota
	UpgradeWebSocket
	UpgradeH2C
	// UpgradeTLS is the offer of RFC 2817, which some clients add to ordinary requests.
	UpgradeTLS
)

// IterateUpgradeProtocols yields the class and the text of each element of all Upgrade fields, in order.
func (h *Head) IterateUpgradeProtocols() iter.Seq2[UpgradeProtocol, []byte] {
	return func(yield func(UpgradeProtocol, []byte) bool) {
		for index := range h.Fields {
			if h.Fields[index].Kind != FieldUpgrade {
				continue
			}
			for list := h.Fields[index].Value; len(list) > 0; {
				var element []byte
				if element, list = cutListElement(list); len(element) > 0 && !yield(classifyUpgradeProtocol(element), element) {
					return
				}
			}
		}
	}
}

// HasOnlyUpgradeProtocol reports whether the Upgrade fields name expected, and no other protocol.
func (h *Head) HasOnlyUpgradeProtocol(expected UpgradeProtocol) (isFound bool) {
	for protocol := range h.IterateUpgradeProtocols() {
		if protocol != expected {
			return false
		}
		isFound = true
	}
	return isFound
}

// classifyUpgradeProtocol ignores the case and the version (RFC 9110, section 7.8).
func classifyUpgradeProtocol(element []byte) UpgradeProtocol {
	switch name, _, _ := bytes.Cut(element, []byte("/")); {
	case EqualFold(name, "websocket"):
		return UpgradeWebSocket
	case EqualFold(name, "h2c"):
		return UpgradeH2C
	case EqualFold(name, "tls"):
		return UpgradeTLS
	}
	return UpgradeOther
}
