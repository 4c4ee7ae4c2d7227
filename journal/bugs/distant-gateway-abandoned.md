# The command line abandoned the only healthy gateway

An independent model tester of the clients found it. With a near URL that answered 503 and a healthy one 150 ms away, every command failed.

- **Cause.** An attempt was cancelled after 200 ms of silence if any other gateway answered a probe, even one that failed every call.
- **Fix.** A gateway whose last call got a 5xx cancels the attempts at another only after 3 s of silence.
- **Cost.** Leaving a frozen gateway takes up to 3 s while every other has failed its last call.
- **Test.** `TestDistantGatewayServesCallsThatTheNearOneRefuses`.
