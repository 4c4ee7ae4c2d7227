# A request that a gateway held could outlive its claim

**Found by** a review of the documented limits. It was not reproduced on processes.

**Symptom.** A copy is stored twice if its gateway's machine is suspended for longer than the window, or if its body takes longer than the
margin of expiry. With a window under 2 minutes, that margin is shorter than a body may take.

**Cause.** The monotonic clock stops during a suspension. The gateway compared wall-clock times only once a second, and an append in progress
never did. Expiry assumed a fixed bound on the time from a request's arrival to its append.

**Fix.** The check before an append, and the append's deadline, use both clocks. At each tick the controller asks the live gateways for the age
of their oldest request, and extends the margin to it. A gateway that does not answer counts as 4 minutes. Refusing short windows was rejected, since
it would stop clusters that use one.

**Not fixed.** A machine that resumes with its wall clock stopped too has no local evidence of the pause.

**Cost.** Two atomic additions and two readings of the clock for each request. A forward step of a gateway's clock by over 10 s fails the appends in progress with 503.

**Tests.** `TestSuspensionIsDetectedBeforeTheNextHeartbeat`, `TestAppendIsNotSentAfterASuspensionOfTheMachine`,
`TestClaimsOutliveARequestThatAGatewayHolds`, `TestGatewayReportsTheAgeOfASlowRequest`.
