package forwarder

import (
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

// staleDatePeriod is how long after its start an instance's Date is replaced. Servers such
// as uvicorn renew that field on a timer, so after a restore they send the time of the snapshot.
const staleDatePeriod = 5 * time.Second

// formatResponseHead converts an app's response head to its session form, appending the text to output.
func (e *exchange) formatResponseHead(output []byte, response *http1.Response, isHeadMethod bool) session.ResponseHead {
	isUpgrade := response.Status == http.StatusSwitchingProtocols
	forbidsLength := response.Status < http.StatusOK || response.Status == http.StatusNoContent // RFC 9110, section 8.6
	setsDate := response.GetValue(http1.FieldDate) == nil || e.startTime < e.endpoint.createTime+staleDatePeriod
	output = http1.AppendStatusLine(output, response.Status, response.Reason)
	for index := range response.Fields {
		field := &response.Fields[index]
		isRemoved := field.Kind.IsHopByHop() || field.Kind == http1.FieldPlatform || field.Kind == http1.FieldContentLength && forbidsLength ||
			field.Kind == http1.FieldDate && setsDate
		if !isRemoved || isUpgrade && field.Kind == http1.FieldUpgrade {
			output = http1.AppendField(output, field.Name, field.Value)
		}
	}
	if response.Status >= http.StatusOK && setsDate { // RFC 9110, section 6.6.1
		output = append(time.Now().UTC().AppendFormat(append(output, "Date: "...), http.TimeFormat), "\r\n"...)
	}
	head := session.ResponseHead{Text: output, Status: response.Status, BodyLength: response.ContentLength}
	if isUpgrade {
		head.Text, head.BodyLength = http1.AppendField(output, "Connection", "Upgrade"), session.UnknownLength
	} else if !response.AllowsBody(isHeadMethod) {
		head.BodyLength = 0
	}
	return head
}
