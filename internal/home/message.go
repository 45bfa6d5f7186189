package home

import (
	"encoding/json"
	"fmt"
)

const messageFormatVersion = 1

// Envelope addresses a Message to a host.
type Envelope struct {
	To      string
	Message Message
}

// Message is exchanged between the home of a shard and one holder.
type Message struct {
	Shard uint32 `json:"shard"`
}

type messageBatch struct {
	Version  int       `json:"version"`
	Messages []Message `json:"messages"`
}

// MarshalMessages encodes messages for one destination.
func MarshalMessages(messages []Message) ([]byte, error) {
	return json.Marshal(messageBatch{Version: messageFormatVersion, Messages: messages})
}

// UnmarshalMessages is the inverse of MarshalMessages.
func UnmarshalMessages(data []byte) ([]Message, error) {
	var batch messageBatch
	if err := json.Unmarshal(data, &batch); err != nil {
		return nil, fmt.Errorf("decode escrow messages: %w", err)
	}
	if batch.Version != messageFormatVersion {
		return nil, fmt.Errorf("escrow message format version is %d, expected %d", batch.Version, messageFormatVersion)
	}
	return batch.Messages, nil
}
