# A3: A request decoded to 37 times its size, outside the memory budget

Fixed. A client's request is weighed before it is decoded, and charged for what it will take.

**Who found it.** The review of 0.4.0.

## How it showed

Four commits of 15 MiB, all empty `Mount`s, took a node from 47 to 2,274 MiB. The budget would have let in 17 times as many.

## Cause

The server charged the bytes that it received, and decoded them before any limit applied. Every repeated field had the flaw.

## Fix

`wire/weigh.go` walks the request by its descriptor, so it covers every method, and later ones too. It refuses over 131,072 fields or
16 levels, and charges 256 bytes for each field to the connection's and the server's budgets until the call ends. A smaller limit of bytes for each
method would add nothing, since bytes were always charged.

## Tests

`TestARequestIsChargedForWhatItDecodesTo` in `wire`, and `TestRequestsOfManyEmptyFieldsStayWithinTheNodesBudget` in `e2e/storage`.

## Cost

One pass over the tags of each client's request. Requests in protobuf's old group encoding are refused.

**Attacked.** Two ways past the weighing were found and closed. A label whose name was sent as a number made the decoder read on into the rest of the request, so that 15 MiB could cost the hashing of 600 GB.
And fields that no release knows were kept, and went into the map with a policy. A client's request now loses those before any handler sees it, which covers every call.
`TestALabelCannotReachPastItsOwnBytes` and `TestWhatNoHandlerChecksDoesNotReachTheMap` fail without that. A large backup stays far below the limit, since it hands its grants back every 256 KiB.
