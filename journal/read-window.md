# The read window

## The question for several machines

At a quarter of the size, the window stayed at its minimum. On one machine with a shaped link and the `s3` profile it does not. What raises the latency of reads on separate machines, and which bound fills their links without slowing panels? Two workers and six stores are the smallest cluster with calls between workers, and with that run's ratio of stores.
