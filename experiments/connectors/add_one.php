<?php
// Adds one to a counter, in one call, through the AWS SDK for PHP with its default retries.
require getenv('AWS_PHP_AUTOLOAD');
$db = new Aws\DynamoDb\DynamoDbClient([
    'version' => '2012-08-10', 'region' => 'local', 'endpoint' => getenv('AWS_ENDPOINT_URL'),
    'credentials' => ['key' => getenv('AWS_ACCESS_KEY_ID'), 'secret' => getenv('AWS_SECRET_ACCESS_KEY')],
]);
try {
    $db->updateItem([
        'TableName' => 'purses', 'Key' => ['pk' => ['S' => 'ada']],
        'UpdateExpression' => 'ADD gold :one', 'ExpressionAttributeValues' => [':one' => ['N' => '1']],
    ]);
    echo 'OK';
} catch (Aws\Exception\AwsException $e) {
    echo $e->getAwsErrorCode(), ': ', $e->getAwsErrorMessage();
}
