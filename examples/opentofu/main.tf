# Two tables, managed by OpenTofu or Terraform. Only the provider's block differs from what DynamoDB would need.
# The access key comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.

terraform {
  required_providers {
    aws = { source = "registry.terraform.io/hashicorp/aws" }
  }
}

variable "endpoint" { default = "http://127.0.0.1:8000" }
variable "event" {
  description = "Whether a tournament is on."
  default     = false
}

provider "aws" {
  region                      = "us-east-1"
  skip_credentials_validation = true
  skip_requesting_account_id  = true
  skip_metadata_api_check     = true
  endpoints { dynamodb = var.endpoint }
}

resource "aws_dynamodb_table" "matches" {
  name           = "matches"
  hash_key       = "cup"
  range_key      = "round"
  read_capacity  = var.event ? 400 : 100
  write_capacity = var.event ? 200 : 50
  tags           = { "heatsink:share-reads" = var.event ? "on" : "off" }

  stream_enabled   = true
  stream_view_type = var.event ? "NEW_AND_OLD_IMAGES" : "KEYS_ONLY"

  point_in_time_recovery {
    enabled                 = true
    recovery_period_in_days = var.event ? 35 : 7
  }

  attribute {
    name = "cup"
    type = "S"
  }
  attribute {
    name = "round"
    type = "N"
  }
  attribute {
    name = "winner"
    type = "S"
  }
  dynamic "global_secondary_index" {
    for_each = var.event ? { wins = "KEYS_ONLY", highlights = "ALL" } : { wins = "KEYS_ONLY" }
    content {
      name            = global_secondary_index.key
      projection_type = global_secondary_index.value
      hash_key        = "winner"
      read_capacity   = var.event ? 400 : 100
      write_capacity  = var.event ? 200 : 50
    }
  }
}

resource "aws_dynamodb_table" "logins" {
  name         = "logins"
  hash_key     = "player"
  billing_mode = "PAY_PER_REQUEST"

  attribute {
    name = "player"
    type = "S"
  }
  ttl {
    attribute_name = "expires"
    enabled        = true
  }
  # Keep this block once it is there. If it were dropped, the provider would send an update with no change, which is refused.
  on_demand_throughput {
    max_read_request_units = var.event ? 1500 : 500
  }
}
