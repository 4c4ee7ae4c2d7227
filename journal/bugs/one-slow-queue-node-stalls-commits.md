# One queue node with a slow link stalled every tenant's commits

- **Found by:** An independent tester of disk and network faults.
- **Symptom:** With one node's egress at 250 kbit/s, acknowledged events stayed invisible for over 90 s.
- **Cause:** The [tolerance for saturated links](saturated-links-livelock-queue.md) also kept a leader whose peers had fast links.
- **Fix:** A node yields for 45 s if its links to most peers are congested and those from them are not. A first version, which needed uninterrupted congestion and ended at a bulk failure, still stalled in one of two runs. A second one also yielded on equally slow links, so recent congestion of a peer now prevents it.
- **Cost:** Leaderships return after 45 s, so a link that stays slow can delay commits again until it is detected.
- **Test:** `TestOnlyNodeWithSlowEgressYieldsTemporarily`.
