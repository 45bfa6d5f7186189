package payload

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/coder/websocket"
)

// FormatEvent returns server-sent event number index of the stream id.
func FormatEvent(id string, index int) string {
	return "data: " + id + " " + strconv.Itoa(index) + "\n\n"
}

// ReadEvent reads event number index of the stream id. It returns io.EOF if the stream ended cleanly before it.
func ReadEvent(reader io.Reader, id string, index int) error {
	expected := FormatEvent(id, index)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil {
		return err
	}
	return compareMessages(actual, expected)
}

// ExchangeMessage sends message number index of the stream id and verifies its echo.
func ExchangeMessage(ctx context.Context, connection *websocket.Conn, id string, index int) error {
	expected := FormatEvent(id, index)
	if err := connection.Write(ctx, websocket.MessageText, []byte(expected)); err != nil {
		return err
	}
	_, actual, err := connection.Read(ctx)
	if err != nil {
		return err
	}
	return compareMessages(actual, expected)
}

func compareMessages(actual []byte, expected string) error {
	if string(actual) != expected {
		return fmt.Errorf("%w: received %q, expected %q", ErrMismatch, actual, expected)
	}
	return nil
}
