package logs

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/naming"
)

func openTestStore(t *testing.T, directory string) *Store {
	store, err := Open(directory)
	require.NoError(t, err)
	t.Cleanup(store.Flush)
	return store
}

func readTexts(t *testing.T, store *Store, service naming.ServiceIdentity) (texts []string) {
	entries, follower, err := store.Read(service)
	require.NoError(t, err)
	follower.Close()
	for _, entry := range entries {
		texts = append(texts, entry.Text)
	}
	return texts
}

func TestLinesSurviveReopenAndStayWithTheirService(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory)
	writer := store.NewWriter("web.shop", 3, "instance-1", Redactor{})
	for _, chunk := range []string{"on", "e\r\n\ntwo \xff\n1 2 forged line\nla", "st"} {
		writer.WriteChunk([]byte(chunk))
	}
	writer.Close()
	expected := []string{"one", "", "two \uFFFD", "1 2 forged line", "last"}
	require.Equal(t, expected, readTexts(t, store, "web.shop"))
	store.Flush()
	require.Equal(t, expected, readTexts(t, openTestStore(t, directory), "web.shop"))
	require.Empty(t, readTexts(t, store, "web"))
	require.Empty(t, store.unwritten)
	require.Empty(t, store.followers)
}

func TestLogIsBoundedAndKeepsTheNewestLines(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	const lineCount = 5000
	for index := range lineCount {
		store.AppendMessage("web", 1, fmt.Sprintf("%01000d", index))
		if index%100 == 99 {
			store.Flush()
		}
	}
	texts := readTexts(t, store, "web")
	require.InDelta(t, 1.5*maxFileSize, len(texts)*1000, maxFileSize/2)
	for index, text := range texts {
		require.Equal(t, fmt.Sprintf("%01000d", lineCount-len(texts)+index), text)
	}
}

func TestLogKeepsOneMebibyteAndReportsWhatItDiscards(t *testing.T) {
	store, text := openTestStore(t, t.TempDir()), strings.Repeat("x", 10_000)
	readEntries := func() []Entry {
		entries, follower, err := store.Read("web")
		require.NoError(t, err)
		follower.Close()
		return entries
	}
	for lineCount := 1; lineCount < 330; lineCount++ {
		store.AppendMessage("web", 1, text)
		if store.Flush(); lineCount%10 == 0 {
			entries := readEntries()
			require.GreaterOrEqual(t, len(entries), min(lineCount, 1<<20/len(text)))
			require.Equal(t, len(entries) < lineCount, entries[0].FollowsDiscarded, "%d lines", lineCount)
		}
	}
	require.NoError(t, os.Remove(store.formatPath("web", previousSuffix))) // as Collect does
	require.True(t, readEntries()[0].FollowsDiscarded)
}

func TestFollowerSeesEachLineOnce(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	const lineCount = 2000
	isHalfWritten, isWritten := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isWritten)
		for index := range lineCount {
			store.AppendMessage("web", 1, strconv.Itoa(index))
			if index%7 == 0 {
				store.Flush()
			}
			if index == lineCount/2 {
				close(isHalfWritten)
			}
		}
	}()
	<-isHalfWritten
	entries, follower, err := store.Read("web")
	require.NoError(t, err)
	defer follower.Close()
	for len(entries) < lineCount {
		later, err := follower.WaitForEntries(t.Context())
		require.NoError(t, err)
		entries = append(entries, later...)
	}
	<-isWritten
	for index, entry := range entries {
		require.Equal(t, strconv.Itoa(index), entry.Text)
	}
}

func TestSlowFollowerIsToldHowManyLinesItLost(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	_, follower, err := store.Read("web")
	require.NoError(t, err)
	defer follower.Close()
	for range 2000 {
		store.AppendMessage("web", 1, strings.Repeat("x", 1000))
	}
	entries, err := follower.WaitForEntries(t.Context())
	require.NoError(t, err)
	require.Contains(t, entries[len(entries)-1].Text, fmt.Sprintf("dropped %d lines", 2000-(len(entries)-1)))
}

func TestSecretsAreRedactedAtEveryChunkAndEntryBoundary(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	redactor := NewRedactor([]string{"SECRET", "SECRETSUFFIX", "FIRSTLINE\r\nSECONDLINE", "1"})
	for padding := maxLineSize - 20; padding < maxLineSize+20; padding++ {
		service, prefix := naming.ServiceIdentity(strconv.Itoa(padding)), strings.Repeat(".", padding)
		writer := store.NewWriter(service, 1, BootSource, redactor)
		for chunk := range slices.Chunk([]byte(prefix+"SECRETSUFFIX 1 FIRSTLINE\nSECONDLINE\n"), 3) {
			writer.WriteChunk(chunk)
		}
		text := strings.Join(readTexts(t, store, service), "")
		require.Equal(t, "[redacted] 1 [redacted][redacted]", strings.TrimPrefix(text, prefix))
	}
}

func TestLineDamagedByPowerLossIsSkipped(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	require.NoError(t, os.WriteFile(store.formatPath("web", currentSuffix), []byte("1 1 boot intact\n\x00\x00\n2 1 boot trunca"), 0o600))
	require.Equal(t, []string{"intact"}, readTexts(t, store, "web"))
}

func TestLineAfterATornOneIsKept(t *testing.T) {
	encoded := appendEntry(nil, Entry{Source: BootSource, Text: "first"})
	for _, torn := range [][]byte{nil, encoded[:3], encoded[:len(encoded)-2], make([]byte, 100)} {
		store := openTestStore(t, t.TempDir())
		require.NoError(t, os.WriteFile(store.formatPath("web", currentSuffix), slices.Concat(encoded, torn), 0o600))
		store.AppendMessage("web", 1, "next")
		store.Flush()
		require.Equal(t, []string{"first", "next"}, readTexts(t, store, "web"), "%q", torn)
	}
}
