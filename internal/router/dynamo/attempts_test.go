package dynamo

import (
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"heatsink/internal/rpc/wire"
)

// The first attempt is stored, and its answer lost. By the next one its key is being shed.
func TestAShedRetryIsToldTheResultOfAnEarlierAttempt(t *testing.T) {
	const batch = `{'RequestItems':{'players':[{'PutRequest':{'Item':{'pk':{'S':'ann'}}}}]}}`
	for name, headers := range map[string]func(id string) []string{
		"an SDK's retry":              func(id string) []string { return []string{sdkIDHeader, id, "amz-sdk-request", "attempt=2; max=3"} },
		"an SDK that doesn't count":   func(id string) []string { return []string{sdkIDHeader, id} },
		"an own ID":                   func(id string) []string { return []string{ownIDHeader, id} },
		"an own ID in a new SDK call": func(id string) []string { return []string{ownIDHeader, id, "amz-sdk-request", "attempt=1; max=3"} },
	} {
		for call, body := range map[string]string{"UpdateItem": payAnn, "PutItem": putWith(text(30_000)), "BatchWriteItem": batch} {
			t.Run(name+" of "+call, func(t *testing.T) {
				d := openDoor(t)
				first := d.call(call, body, headers("stored")...)
				d.with(func() { d.hot[hashOf("ann")] = true })
				if again := d.call(call, body, headers("stored")...); first.status != http.StatusOK || again.status != first.status || again.body != first.body {
					t.Errorf("got %v, and then %v", first, again)
				}
				d.call(call, body, headers("new")...).fails(http.StatusBadRequest, "ProvisionedThroughputExceededException", "")
			})
		}
	}
}

func TestTheIDOfTheSDKForPHPCoversItsRetries(t *testing.T) {
	d := openDoor(t)
	for _, retries := range []string{"0/0", "1/200"} {
		d.call("UpdateItem", payAnn, phpIDHeader, "id", phpCountHeader, retries).is(`{'Attributes':{'gold':{'N':'1'}}}`)
		d.with(func() { d.hot[hashOf("ann")] = true })
	}
}

func TestAnSDKsLastAttemptIsToldByItsCount(t *testing.T) {
	d := openDoor(t)
	for count, last := range map[string]bool{
		"attempt=3; max=3": true, "ttl=20270110T220000Z; attempt=10; max=10": true, "max=1; attempt=1": true,
		"attempt=2; max=3": false, "attempt=3": false, "attempt=3; max=": false, "attempt=3; max=-1": false, "max=3": false,
	} {
		d.with(func() {
			d.hot[hashOf("ann")] = true
			d.intercept = func(r *wire.Request) *wire.Reply {
				if r.LastAttempt != last {
					t.Errorf("%q made %v", count, r)
				}
				return nil
			}
		})
		d.call("UpdateItem", payAnn, sdkIDHeader, "id", sdkCountHeader, count).fails(http.StatusBadRequest, "ProvisionedThroughputExceededException", "")
	}
}

// The alert on failing requests goes by these counts.
func TestARationedWriteIsA503ThatCountsAsItsHotKeys(t *testing.T) {
	d := openDoor(t)
	d.with(func() {
		d.hot[hashOf("ann")] = true
		d.intercept = func(*wire.Request) *wire.Reply {
			return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, Rationed: true}
		}
	})
	d.call("UpdateItem", payAnn, ownIDHeader, "id").fails(http.StatusServiceUnavailable, "ServiceUnavailable", "too many to check")
	registry := prometheus.NewRegistry()
	registry.MustRegister(d.server.metrics.requests.WithLabelValues("UpdateItem", "hot-key"))
	if counted, err := registry.Gather(); err != nil || counted[0].Metric[0].GetCounter().GetValue() != 1 {
		t.Errorf("counted %v as a hot key's: %v", counted, err)
	}
}
