package main

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/test/fault/observe"
)

func newRecordCommand() *cobra.Command {
	command := &cobra.Command{Use: "record FILE", Short: "Append this machine's observations to FILE until SIGINT or SIGTERM", Args: cobra.ExactArgs(1)}
	hostname, _ := os.Hostname()
	machine := command.Flags().String("machine", hostname, "name of this machine")
	interval := command.Flags().Duration("interval", 5*time.Second, "time between samples of the process table")
	socketPath := command.Flags().String("event-socket", "", "the test app's EVENT_SOCKET or DELIVERY_SOCKET: a path under /usr, which instances see")
	samplesOnce := command.Flags().Bool("once", false, "take one sample and exit")
	command.MarkFlagsMutuallyExclusive("once", "event-socket")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *interval <= 0 {
			return fmt.Errorf("--interval %s must be positive", *interval)
		}
		log, err := observe.OpenLog(arguments[0])
		if err != nil {
			return err
		}
		if *samplesOnce {
			log.RecordSample(*machine, "")
			return log.Close()
		}
		var recorder sync.WaitGroup
		if *socketPath != "" {
			listener, err := observe.ListenForAppEvents(*socketPath)
			if err != nil {
				return errors.Join(err, log.Close())
			}
			recorder.Go(func() { log.RecordAppEvents(command.Context(), listener, *machine) })
		}
		log.RecordSamples(command.Context(), *machine, "", *interval)
		recorder.Wait()
		return log.Close()
	}
	return command
}
