# D21: one in 64 writes of the SDK for Java was rejected

Found by a tester.

**How it showed.** With no fault, 49 and 40 of 3,000 writes got a `ValidationException` for a UUIDv7 that was dated too far ahead. The IDs were made as the AWS SDK for Java makes them. That SDK itself was not at hand, so this rests on a reading of its source.

**Cause.** It fills all 128 bits of a UUID at random, and sets no version. So one ID in 64 has the bits of a UUIDv7, with a date anywhere in 8,900 years.

**Fix.** If the ID is the one in `amz-sdk-invocation-id`, and `User-Agent` names that SDK, the router marks it as random. It is then an ordinary ID: its date is neither judged nor left behind.
The mark is no part of the ID, since that header isn't signed, and an eavesdropper could otherwise make a second write of it.

Two other ways lost. Giving no ID in the SDKs' header a date would take back a promise. Going by whether the date is plausible would still reject some sound writes, and at a million a second that is many.

**Cost.** Requests and logged writes have a new field. A proxy in front of routers must pass `User-Agent` on.

**Tests.** `TestAnIDOfTheSDKForJavaHasNoDate` and `TestARandomIDThatLooksLikeAUUIDv7LeavesNoDateBehind`. On real processes, with that header added, none of 6,000 such writes was rejected.
