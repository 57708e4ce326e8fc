package scripts

import "testing"

func TestAQueryHasNoLastKeyWhereNoneCanFollow(t *testing.T) { play(t, "sdks/last_key_of_a_query.py") }
