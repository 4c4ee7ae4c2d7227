# An outage of the queue removed every gateway from the load balancer

- **Found by:** An independent comparison of the code with outside specifications.
- **Symptom:** Without a queue quorum all gateways failed `/readyz`, although queries and `zorvane status` worked.
- **Cause:** The check could not tell a gateway that is cut off from an outage that affects all alike.
- **Fix:** A gateway that cannot ingest stays ready if it reaches the metastore and the query path, and no other gateway is ready on its internal port.
  Those calls can outlast a probe's timeout, so after 500 ms the probe gets the previous result. The internal `/readyz` still needs ingest.
- **Cost:** A gateway that is cut off leaves the load balancer up to 2 s and one probe later. If the metastore has lost its quorum too, all gateways are still removed.
- **Test:** `TestGatewayIsUnreadyOnlyIfAnotherCanIngest`.
