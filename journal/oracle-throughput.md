# The oracle alone

    ledgerline local start --dir /tmp/c && ledgerline workload oracle --dir /tmp/c

Eight threads each have a real client, and 1,024 callers that ask for one timestamp at a time. Each
timestamp is held against the highest that any caller had been given when it was asked for, and at the end
against all the others. Runs of 4 s on a busy machine (load 21 on 32 cores), with no change to the client:

| clients | callers each | timestamps a second |
|---|---|---|
| 8 | 1,024 | 6.8, 6.8 and 7.4 million |
| 8 | 128 | 2.7 million |
| 1 | 1,024 | 2.3 million |

The target is 3 million. With few callers the round trip sets the rate, since each waits for one.
