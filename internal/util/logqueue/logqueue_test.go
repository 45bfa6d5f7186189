package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledOutputDelaysOneWriteAndReportsTheDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 10
		input, output := io.Pipe()
		writer, startTime := New(output), time.Now()
		defer close(writer.lines)
		for index := range 1 + queueCapacity + excessCount {
			fmt.Fprintln(writer, index)
		}
		require.Equal(t, writeTimeout, time.Since(startTime))
		writer.Flush()
		require.Equal(t, writeTimeout+flushTimeout, time.Since(startTime))

		lines := bufio.NewScanner(input)
		for index := range 1 + queueCapacity {
			require.True(t, lines.Scan())
			require.Equal(t, strconv.Itoa(index), lines.Text())
		}
		require.True(t, lines.Scan())
		require.Contains(t, lines.Text(), fmt.Sprint("count=", excessCount))
	})
}
