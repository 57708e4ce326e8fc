// This example keeps a player's inventory in Heatsink, through the AWS SDK for Go. See ../README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

var table = aws.String("shop-go")

type attributes = map[string]types.AttributeValue

func text(s string) types.AttributeValue { return &types.AttributeValueMemberS{Value: s} }
func number(n int) types.AttributeValue  { return &types.AttributeValueMemberN{Value: strconv.Itoa(n)} }

func main() {
	db := dynamodb.New(dynamodb.Options{
		BaseEndpoint: aws.String(cmp.Or(os.Getenv("AWS_ENDPOINT_URL"), "http://127.0.0.1:8000")),
		Region:       "local",
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}, nil
		}),
	})
	ctx := context.Background()
	if err := createTable(ctx, db); err != nil {
		log.Fatal(err)
	}
	shopErr := shop(ctx, db)
	_, deleteErr := db.DeleteTable(ctx, &dynamodb.DeleteTableInput{TableName: table})
	if err := errors.Join(shopErr, deleteErr); err != nil {
		log.Fatal(err)
	}
}

func createTable(ctx context.Context, db *dynamodb.Client) error {
	_, err := db.CreateTable(ctx, &dynamodb.CreateTableInput{
		TableName: table,
		KeySchema: []types.KeySchemaElement{
			{AttributeName: aws.String("player"), KeyType: types.KeyTypeHash},
			{AttributeName: aws.String("thing"), KeyType: types.KeyTypeRange},
		},
		AttributeDefinitions: []types.AttributeDefinition{
			{AttributeName: aws.String("player"), AttributeType: types.ScalarAttributeTypeS},
			{AttributeName: aws.String("thing"), AttributeType: types.ScalarAttributeTypeS},
		},
		ProvisionedThroughput: &types.ProvisionedThroughput{ReadCapacityUnits: aws.Int64(100), WriteCapacityUnits: aws.Int64(100)},
	})
	if err != nil {
		return err
	}
	waiter := dynamodb.NewTableExistsWaiter(db, func(o *dynamodb.TableExistsWaiterOptions) { o.MinDelay = time.Second })
	return waiter.Wait(ctx, &dynamodb.DescribeTableInput{TableName: table}, time.Minute)
}

func shop(ctx context.Context, db *dynamodb.Client) error {
	if _, err := db.PutItem(ctx, &dynamodb.PutItemInput{TableName: table, Item: holding("ada", "gold", 100)}); err != nil {
		return err
	}
	if err := buy(ctx, db, "ada", "sword", 60); err != nil {
		return err
	}
	if err := buy(ctx, db, "ada", "shield", 50); err != nil {
		return err
	}
	return showInventory(ctx, db, "ada")
}

func holding(player, thing string, amount int) attributes {
	return attributes{"player": text(player), "thing": text(thing), "amount": number(amount)}
}

func buy(ctx context.Context, db *dynamodb.Client, player, thing string, price int) error {
	purse := attributes{"player": text(player), "thing": text("gold")}
	_, err := db.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: []types.TransactWriteItem{
		{Update: &types.Update{
			TableName:                 table,
			Key:                       purse,
			UpdateExpression:          aws.String("SET amount = amount - :price"),
			ConditionExpression:       aws.String("amount >= :price"),
			ExpressionAttributeValues: attributes{":price": number(price)},
		}},
		{Put: &types.Put{TableName: table, Item: holding(player, thing, 1)}},
	}})
	if cancelled, ok := errors.AsType[*types.TransactionCanceledException](err); ok && *cancelled.CancellationReasons[0].Code == "ConditionalCheckFailed" {
		fmt.Printf("%s can't afford a %s\n", player, thing)
		return nil
	}
	if err != nil {
		return err
	}
	left, err := db.GetItem(ctx, &dynamodb.GetItemInput{TableName: table, Key: purse, ConsistentRead: aws.Bool(true)})
	if err == nil {
		fmt.Printf("%s buys a %s: %s gold left\n", player, thing, left.Item["amount"].(*types.AttributeValueMemberN).Value)
	}
	return err
}

func showInventory(ctx context.Context, db *dynamodb.Client, player string) error {
	pages := dynamodb.NewQueryPaginator(db, &dynamodb.QueryInput{
		TableName:                 table,
		KeyConditionExpression:    aws.String("player = :player"),
		ExpressionAttributeValues: attributes{":player": text(player)},
		ConsistentRead:            aws.Bool(true),
	})
	var things []string
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			things = append(things, item["thing"].(*types.AttributeValueMemberS).Value)
		}
	}
	fmt.Printf("%s has: %s\n", player, strings.Join(things, ", "))
	return nil
}
