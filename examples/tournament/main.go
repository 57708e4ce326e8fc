// This example opens a tournament on one key, with no sharded counter and no cache. See ../README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

var (
	players = flag.Int("players", 5000, "how many sign up, for nine tenths as many seats")
	within  = flag.Duration("within", 2*time.Second, "the time in which they do")

	table = aws.String("tournaments")
	cup   = text("cup#final")
	pool  = attributes{"cup": cup, "entry": text("pool")}
)

const startingGold, fee = 100, 10

type attributes = map[string]types.AttributeValue

func text(s string) types.AttributeValue { return &types.AttributeValueMemberS{Value: s} }
func number(n int) types.AttributeValue  { return &types.AttributeValueMemberN{Value: strconv.Itoa(n)} }

func whole(v types.AttributeValue) int {
	n, _ := strconv.Atoi(v.(*types.AttributeValueMemberN).Value)
	return n
}

// servers stand for the game's. Each has a client of its own, with the SDK's default settings.
var servers [50]*dynamodb.Client

func main() {
	flag.Parse()
	for i := range servers {
		servers[i] = dynamodb.New(dynamodb.Options{
			BaseEndpoint: aws.String(cmp.Or(os.Getenv("AWS_ENDPOINT_URL"), "http://127.0.0.1:8000")),
			Region:       "local",
			Credentials:  credentials.NewStaticCredentialsProvider(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), ""),
		})
	}
	ctx, db := context.Background(), servers[0]
	if err := createTable(ctx, db); err != nil {
		log.Fatal(err)
	}
	playErr := play(ctx)
	_, deleteErr := db.DeleteTable(ctx, &dynamodb.DeleteTableInput{TableName: table})
	if err := errors.Join(playErr, deleteErr); err != nil {
		log.Fatal(err)
	}
}

func createTable(ctx context.Context, db *dynamodb.Client) error {
	budget := aws.Int64(int64(6*float64(*players)/within.Seconds()) + 1) // every request still counts against it, and a fee costs 4 units
	_, err := db.CreateTable(ctx, &dynamodb.CreateTableInput{
		TableName:             table,
		KeySchema:             []types.KeySchemaElement{{AttributeName: aws.String("cup"), KeyType: "HASH"}, {AttributeName: aws.String("entry"), KeyType: "RANGE"}},
		AttributeDefinitions:  []types.AttributeDefinition{{AttributeName: aws.String("cup"), AttributeType: "S"}, {AttributeName: aws.String("entry"), AttributeType: "S"}},
		ProvisionedThroughput: &types.ProvisionedThroughput{ReadCapacityUnits: budget, WriteCapacityUnits: budget},
		// These two tags are all that is Heatsink's own.
		Tags: []types.Tag{
			{Key: aws.String("heatsink:combine-writes"), Value: aws.String("on")},
			{Key: aws.String("heatsink:share-reads"), Value: aws.String("on")},
		},
	})
	if err != nil {
		return err
	}
	soon := func(o *dynamodb.TableExistsWaiterOptions) { o.MinDelay, o.MaxDelay = time.Second, time.Second }
	return dynamodb.NewTableExistsWaiter(db, soon).Wait(ctx, &dynamodb.DescribeTableInput{TableName: table}, time.Minute)
}

// signUp takes the next seat, or returns zero if there is none left.
func signUp(ctx context.Context, db *dynamodb.Client, seats int) (int, error) {
	out, err := db.UpdateItem(ctx, &dynamodb.UpdateItemInput{
		TableName:                 table,
		Key:                       attributes{"cup": cup, "entry": text("seats")},
		UpdateExpression:          aws.String("ADD taken :one"),
		ConditionExpression:       aws.String("attribute_not_exists(taken) OR taken < :seats"),
		ExpressionAttributeValues: attributes{":one": number(1), ":seats": number(seats)},
		ReturnValues:              types.ReturnValueUpdatedNew,
	})
	if _, full := errors.AsType[*types.ConditionalCheckFailedException](err); full {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return whole(out.Attributes["taken"]), nil
}

// payFee moves gold from the player's purse to the prize pool. Either both change or neither does.
func payFee(ctx context.Context, db *dynamodb.Client, player int) error {
	_, err := db.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{
		{Update: &types.Update{
			TableName:                 table,
			Key:                       attributes{"cup": text(fmt.Sprint("player#", player)), "entry": text("purse")},
			UpdateExpression:          aws.String("SET gold = if_not_exists(gold, :start) - :fee"),
			ConditionExpression:       aws.String("attribute_not_exists(gold) OR gold >= :fee"),
			ExpressionAttributeValues: attributes{":start": number(startingGold), ":fee": number(fee)},
		}},
		{Update: &types.Update{TableName: table, Key: pool, UpdateExpression: aws.String("ADD gold :fee"), ExpressionAttributeValues: attributes{":fee": number(fee)}}},
	}})
	return err
}

func postScore(ctx context.Context, db *dynamodb.Client, seat, score int) error {
	item := attributes{"cup": cup, "entry": text(fmt.Sprintf("score#%06d#%d", score, seat)), "seat": number(seat)}
	_, err := db.PutItem(ctx, &dynamodb.PutItemInput{TableName: table, Item: item})
	return err
}

// podium returns the seats with the three highest scores.
func podium(ctx context.Context, db *dynamodb.Client) (seats [3]int, err error) {
	out, err := db.Query(ctx, &dynamodb.QueryInput{
		TableName:                 table,
		KeyConditionExpression:    aws.String("cup = :cup AND begins_with(entry, :scores)"),
		ExpressionAttributeValues: attributes{":cup": cup, ":scores": text("score#")},
		ScanIndexForward:          aws.Bool(false),
		Limit:                     aws.Int32(3),
		ConsistentRead:            aws.Bool(true),
	})
	if err != nil {
		return seats, err
	}
	for i, item := range out.Items {
		seats[i] = whole(item["seat"])
	}
	return seats, nil
}

func play(ctx context.Context) error {
	seats, seen := make([]int, *players), make([][3]int, *players)
	err := everyone("sign-ups", func(db *dynamodb.Client, player int) (err error) {
		seats[player], err = signUp(ctx, db, *players*9/10)
		return err
	})
	err = errors.Join(err, everyone("fees", func(db *dynamodb.Client, player int) error {
		if seats[player] != 0 {
			return payFee(ctx, db, player)
		}
		return nil
	}))
	err = errors.Join(err, everyone("scores", func(db *dynamodb.Client, player int) error {
		if seat := seats[player]; seat != 0 {
			return postScore(ctx, db, seat, seat*7919%100_003)
		}
		return nil
	}))
	err = errors.Join(err, everyone("queries", func(db *dynamodb.Client, player int) (err error) {
		seen[player], err = podium(ctx, db)
		return err
	}))
	taken := slices.DeleteFunc(seats, func(seat int) bool { return seat == 0 })
	fmt.Printf("%d players found the tournament full, and the rest got %d different seats\n", *players-len(taken), len(slices.Compact(slices.Sorted(slices.Values(taken)))))
	fmt.Println("the podiums that they saw:", slices.Compact(seen))
	prize, unread := servers[0].GetItem(ctx, &dynamodb.GetItemInput{TableName: table, Key: pool, ConsistentRead: aws.Bool(true)})
	if unread == nil && prize.Item != nil {
		fmt.Println("gold in the prize pool:", whole(prize.Item["gold"]))
	}
	return errors.Join(err, unread)
}

// everyone has each player make a call, and logs how long they took.
func everyone(what string, call func(db *dynamodb.Client, player int) error) error {
	errs, took, start := make([]error, *players), make([]time.Duration, *players), time.Now()
	var calls sync.WaitGroup
	for player := range *players {
		due := start.Add(*within * time.Duration(player) / time.Duration(*players))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			errs[player] = call(servers[player%len(servers)], player)
			took[player] = time.Since(due)
		})
	}
	calls.Wait()
	slices.Sort(took)
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	log.Printf("%s: %d failed, and 99%% took under %v", what, len(errs), took[len(took)*99/100].Round(time.Millisecond))
	return cmp.Or(errs...)
}
