# A jump of all clocks expires events early

Open. These options were reasoned about, not built.

- A fixed margin covers the first minute only: the error grows with each election, and by 1/64 of the time.
- Holding expired files still hides them early, and delays every erasure.
- Dating commits by accumulated monotonic time is never early. It changes the clock log, and extends retention by all downtime, which looks like a jump.
