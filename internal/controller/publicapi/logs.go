package publicapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/model/logtail"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/internal/util/redact"
)

const (
	defaultTailLength = 1000
	maxTailLength     = 10_000
	// followCheckInterval is how often FollowLogs looks for new hosts and a revoked token.
	followCheckInterval = 500 * time.Millisecond
)

// logReader merges the logs that the hosts of one service store.
type logReader struct {
	server     *Server
	serviceKey string
	serviceID  uint64
	// startTime precedes the first requested line. It is the Unix epoch once the first revision has been pruned.
	startTime  time.Time
	since      *timestamppb.Timestamp
	filter     logFilter
	tailLength int
	// lastTimes has, by host, the time of the last entry that was read.
	lastTimes map[string]*timestamppb.Timestamp
	// tailTime is when readTail began, and unusedTailLength is the part of tailLength that has not been sent.
	tailTime         time.Time
	unusedTailLength int
	// oldestTailTime is the time of the first entry that readTail returned, or tailTime.
	oldestTailTime time.Time
	// hasMissedTail marks the hosts that did not answer readTail and have not answered since.
	hasMissedTail map[string]bool
	// isUnreachable marks the hosts that a response has named since they last answered.
	isUnreachable map[string]bool
}

// logBatch is one message of a host's stream, or its end.
type logBatch struct {
	host    string
	entries []*cirrusv1.LogEntry
	isEnd   bool
	// discardedBefore is hostv1.ReadLogsResponse.DiscardedBefore.
	discardedBefore *timestamppb.Timestamp
}

func (s *Server) newLogReader(ctx context.Context, request *cirrusv1.GetLogsRequest) (*logReader, error) {
	record, err := s.readService(ctx, request)
	if err != nil {
		return nil, err
	}
	filter, err := parseLogFilter(request)
	if err != nil {
		return nil, err
	}
	tailLength, err := resolveCount("tail", request.Tail, defaultTailLength, maxTailLength)
	startTime := slices.MaxFunc([]time.Time{getCreateTime(record, record.FirstRevision).AsTime(), request.Since.AsTime()}, time.Time.Compare)
	return &logReader{
		server: s, serviceKey: record.Key, serviceID: record.ServiceId, startTime: startTime, since: request.Since, filter: filter,
		tailLength: tailLength, lastTimes: map[string]*timestamppb.Timestamp{}, hasMissedTail: map[string]bool{}, isUnreachable: map[string]bool{},
	}, err
}

// GetLogs returns the latest output of a service without waking it.
func (s *Server) GetLogs(ctx context.Context, request *cirrusv1.GetLogsRequest) (*cirrusv1.GetLogsResponse, error) {
	reader, err := s.newLogReader(ctx, request)
	if err != nil {
		return nil, err
	}
	return reader.readTail(ctx), nil
}

// FollowLogs streams the latest output of a service and then its new output.
func (s *Server) FollowLogs(ctx context.Context, request *cirrusv1.GetLogsRequest, stream *connect.ServerStream[cirrusv1.GetLogsResponse]) error {
	reader, err := s.newLogReader(ctx, request)
	if err != nil {
		return err
	}
	if err := stream.Send(reader.readTail(ctx)); err != nil {
		return err
	}
	return reader.followHosts(ctx, func(response *cirrusv1.GetLogsResponse) error {
		// A controller that is cut off from the others may still reach the hosts.
		if err := s.SyncAndReauthenticate(ctx); err != nil {
			return err
		}
		return stream.Send(response)
	})
}

func (r *logReader) readTail(ctx context.Context) *cirrusv1.GetLogsResponse {
	r.tailTime = time.Now()
	tails, unreachable := queryHosts(ctx, r.server.Hosts, r.server.listPastHosts(r.serviceKey, r.startTime, retention.Logs),
		func(ctx context.Context, host string, client hostpool.Client) (tail logBatch, err error) {
			// Without follow, a host sends one message.
			err = r.readHostLogs(ctx, host, client, r.newHostRequest(r.tailLength), func(batch logBatch) { tail = batch })
			return tail, err
		})
	var merged []*cirrusv1.LogEntry
	response := &cirrusv1.GetLogsResponse{UnreachableHosts: unreachable, SupportsFilters: true}
	for _, tail := range tails {
		r.recordProgress(tail.entries)
		merged = append(merged, tail.entries...)
		if tail.discardedBefore.AsTime().After(response.DiscardedBefore.AsTime()) {
			response.DiscardedBefore = tail.discardedBefore
		}
	}
	sortByTime(merged, (*cirrusv1.LogEntry).GetTime)
	r.unusedTailLength = max(0, r.tailLength-countLines(merged))
	for _, host := range unreachable {
		r.hasMissedTail[host], r.isUnreachable[host] = true, true
	}
	response.Entries = selectTail(merged, r.tailLength)
	if r.oldestTailTime = r.tailTime; len(response.Entries) > 0 {
		r.oldestTailTime = response.Entries[0].Time.AsTime()
	}
	if r.unusedTailLength == 0 && !r.oldestTailTime.Before(response.DiscardedBefore.AsTime()) {
		response.DiscardedBefore = nil // The discarded lines precede a full tail.
	}
	return response
}

// recordProgress takes consecutive entries of one host.
func (r *logReader) recordProgress(entries []*cirrusv1.LogEntry) {
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		r.lastTimes[last.Host] = last.Time
	}
}

// applyBatch returns the response for batch. Of the entries from before tailTime, a host that missed the tail
// sends up to tailLength that follow oldestTailTime, and older ones only within unusedTailLength.
func (r *logReader) applyBatch(batch logBatch) *cirrusv1.GetLogsResponse {
	response := &cirrusv1.GetLogsResponse{Entries: batch.entries}
	if batch.isEnd && !r.isUnreachable[batch.host] {
		response.UnreachableHosts = []string{batch.host}
	}
	r.isUnreachable[batch.host] = batch.isEnd
	r.recordProgress(batch.entries)
	if !batch.isEnd && r.hasMissedTail[batch.host] {
		delete(r.hasMissedTail, batch.host)
		earlier := batch.entries[:countEntriesBefore(batch.entries, r.tailTime)]
		recentCount := countLines(earlier[countEntriesBefore(earlier, r.oldestTailTime):])
		sent := selectTail(earlier, min(r.tailLength, max(recentCount, r.unusedTailLength)))
		r.unusedTailLength = max(0, r.unusedTailLength-countLines(sent))
		response.Entries = batch.entries[len(earlier)-len(sent):]
	}
	return response
}

func countLines(entries []*cirrusv1.LogEntry) int {
	return logtail.CountLines(entries, (*cirrusv1.LogEntry).GetIsNotice)
}

func selectTail(entries []*cirrusv1.LogEntry, lineCount int) []*cirrusv1.LogEntry {
	return logtail.Select(entries, lineCount, (*cirrusv1.LogEntry).GetIsNotice)
}

func countEntriesBefore(entries []*cirrusv1.LogEntry, limit time.Time) int {
	if index := slices.IndexFunc(entries, func(entry *cirrusv1.LogEntry) bool { return !entry.Time.AsTime().Before(limit) }); index >= 0 {
		return index
	}
	return len(entries)
}

// followHosts keeps one stream open to each host of the service, as hosts restart and the service spills or moves.
func (r *logReader) followHosts(ctx context.Context, send func(*cirrusv1.GetLogsResponse) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches, streams := make(chan logBatch), map[string]context.Context{}
	check := time.NewTicker(followCheckInterval)
	defer check.Stop()
	for {
		for _, host := range r.server.listServiceHosts(r.serviceKey) {
			if streams[host] == nil || streams[host].Err() != nil {
				streams[host] = r.startStream(ctx, host, batches)
			}
		}
		var response *cirrusv1.GetLogsResponse
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-check.C:
		case batch := <-batches:
			response = r.applyBatch(batch)
		}
		_, recordError := r.readRecord()
		err := errors.Join(r.server.Reauthenticate(ctx), recordError)
		if err == nil && len(response.GetEntries())+len(response.GetUnreachableHosts()) > 0 {
			err = send(response)
		}
		if err != nil {
			return err
		}
	}
}

// readRecord fails once the service has been deleted.
func (r *logReader) readRecord() (*clusterv1.ServiceRecord, error) {
	record := r.server.Store.Services.Get(r.serviceKey)
	if record.GetServiceId() != r.serviceID {
		record = nil
	}
	return record, catalog.CheckLive(r.serviceKey, record)
}

// startStream returns a context that ends followCheckInterval after the stream's end has been received from batches.
func (r *logReader) startStream(ctx context.Context, host string, batches chan<- logBatch) context.Context {
	request := r.newHostRequest(maxTailLength)
	request.Follow, request.Since = true, cmp.Or(r.lastTimes[host], r.since)
	streamContext, finish := context.WithCancel(ctx)
	sendBatch := func(batch logBatch) {
		select {
		case batches <- batch:
		case <-ctx.Done():
		}
	}
	go func() {
		// After a failure, followHosts starts another stream.
		_ = r.server.Hosts.Call(streamContext, host, func(callContext context.Context, client hostpool.Client) error {
			return r.readHostLogs(callContext, host, client, request, sendBatch)
		})
		sendBatch(logBatch{host: host, isEnd: true})
		time.AfterFunc(followCheckInterval, finish) // Each batch wakes followHosts, which would otherwise retry at once.
	}()
	return streamContext
}

func (r *logReader) newHostRequest(tailLength int) *hostv1.ReadLogsRequest {
	request := &hostv1.ReadLogsRequest{ServiceKey: r.serviceKey, ServiceId: r.serviceID, Since: r.since}
	if !r.filter.isSelective() {
		request.TailLineCount = uint32(tailLength)
	}
	return request
}

// readHostLogs passes the matching entries of each message to receive. It may run concurrently.
func (r *logReader) readHostLogs(ctx context.Context, host string, client hostpool.Client, request *hostv1.ReadLogsRequest, receive func(logBatch)) error {
	readLog := client.ReadLogs
	if r.filter.isRequestLog {
		readLog = client.ReadRequestLog
	}
	stream, err := readLog(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer stream.Close()
	var secrets *redact.Matcher
	var secretsRevision uint64 // the last revision when secrets was read
	for stream.Receive() {
		entries := stream.Msg().Entries
		if r.filter.isRequestLog && len(entries) > 0 {
			record, err := r.readRecord()
			if err != nil {
				return err
			}
			if record.LastRevision != secretsRevision {
				if secrets, err = r.server.Deployer.ReadSecretMatcher(ctx, record); err != nil {
					return err
				}
				secretsRevision = record.LastRevision
			}
		}
		receive(logBatch{host: host, entries: r.filter.convertEntries(host, entries, secrets), discardedBefore: stream.Msg().DiscardedBefore})
	}
	return stream.Err()
}
