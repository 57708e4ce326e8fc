package workload

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/lab/history"
)

func newSDK(rec *Recorder, accessKey, secretKey string) *dynamodb.Client {
	return dynamodb.New(dynamodb.Options{
		Region:       "us-east-1",
		BaseEndpoint: new("http://" + rec.routers[0]),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
}

// A balancer stands between the SDK and the routers for one call, as a load
// balancer would: each retry goes to the next router.
type balancer struct {
	recorder   *Recorder
	request    Request
	router     int
	loseAnswer bool
	last       history.Attempt
}

var errConnectionLost = &net.OpError{Op: "read", Net: "tcp", Err: syscall.ECONNRESET}

func (b *balancer) Do(req *http.Request) (*http.Response, error) {
	req = req.Clone(context.Background())
	req.Host, req.URL.Host = req.URL.Host, b.recorder.routers[b.router%len(b.recorder.routers)]
	b.router++
	var response *http.Response
	b.last, response = b.recorder.exchange("sdk", b.request, req)
	if response == nil || b.loseAnswer {
		b.loseAnswer = false
		return nil, errConnectionLost
	}
	return response, nil
}

// SendWithSDK makes the request through the AWS SDK, with its default retries and its own
// request ID, and returns the last attempt. With loseAnswer, the first answer is
// recorded but kept from the SDK. The SDK stops retrying when ctx ends.
func (rec *Recorder) SendWithSDK(ctx context.Context, r Request, router int, loseAnswer bool) history.Attempt {
	b := &balancer{recorder: rec, request: r, router: router, loseAnswer: loseAnswer}
	err := rec.invoke(ctx, r, func(o *dynamodb.Options) { o.HTTPClient = b })
	if b.last.Outcome == history.Done && err != nil && !errors.Is(err, errConnectionLost) && !gaveUp(ctx, err) {
		complaint := b.last
		complaint.Outcome, complaint.Detail = history.Malformed, "the SDK could not use the answer: "+err.Error()
		rec.add(complaint)
	}
	return b.last
}

// gaveUp reports whether the SDK stopped for a reason of its own, before it saw the answer.
func gaveUp(ctx context.Context, err error) bool {
	var spent ratelimit.QuotaExceededError
	return ctx.Err() != nil || errors.As(err, &spent)
}

func (rec *Recorder) invoke(ctx context.Context, r Request, via func(*dynamodb.Options)) (err error) {
	name, in := r.call()
	values := in.ExpressionAttributeValues.forSDK()
	returns := types.ReturnValue(in.ReturnValues)
	onFailure := types.ReturnValuesOnConditionCheckFailure(in.ReturnValuesOnConditionCheckFailure)
	switch name {
	case "TransactGetItems", "TransactWriteItems":
		err = rec.invokeTransaction(ctx, in.TransactItems, via)
	case "GetItem":
		_, err = rec.sdk.GetItem(ctx, &dynamodb.GetItemInput{
			TableName: &in.TableName, Key: in.Key.forSDK(), ConsistentRead: &in.ConsistentRead,
		}, via)
	case "PutItem":
		_, err = rec.sdk.PutItem(ctx, &dynamodb.PutItemInput{
			TableName: &in.TableName, Item: in.Item.forSDK(), ConditionExpression: in.ConditionExpression,
			ExpressionAttributeValues: values, ReturnValues: returns, ReturnValuesOnConditionCheckFailure: onFailure,
		}, via)
	case "DeleteItem":
		_, err = rec.sdk.DeleteItem(ctx, &dynamodb.DeleteItemInput{
			TableName: &in.TableName, Key: in.Key.forSDK(), ConditionExpression: in.ConditionExpression,
			ExpressionAttributeValues: values, ReturnValues: returns, ReturnValuesOnConditionCheckFailure: onFailure,
		}, via)
	default:
		_, err = rec.sdk.UpdateItem(ctx, &dynamodb.UpdateItemInput{
			TableName: &in.TableName, Key: in.Key.forSDK(), ConditionExpression: in.ConditionExpression,
			UpdateExpression:          in.UpdateExpression,
			ExpressionAttributeValues: values, ReturnValues: returns, ReturnValuesOnConditionCheckFailure: onFailure,
		}, via)
	}
	return err
}

func (item attributes) forSDK() map[string]types.AttributeValue {
	if len(item) == 0 {
		return nil
	}
	converted := make(map[string]types.AttributeValue, len(item))
	for name, value := range item {
		converted[name] = value.forSDK()
	}
	return converted
}

func (a attribute) forSDK() types.AttributeValue {
	switch {
	case a.S != "":
		return &types.AttributeValueMemberS{Value: a.S}
	case a.N != "":
		return &types.AttributeValueMemberN{Value: a.N}
	}
	list := make([]types.AttributeValue, len(a.L))
	for i, element := range a.L {
		list[i] = element.forSDK()
	}
	return &types.AttributeValueMemberL{Value: list}
}
