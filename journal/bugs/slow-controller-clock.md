# A controller with a slow clock let late retries in, and billed a final hour

- **Found by** an independent test that recorded histories under wrong clocks.
- **Symptom:** with the controller two hours behind, an identical late retry was stored again, with its deleted events. With it 14 minutes behind, events were billed to an hour that was already final.
- **Cause:** the claim horizon, the clock log and the usage took their times from the controller's clock alone. Writers compare the horizon with the senders' times.
- **Fix:** each catalog reads the clocks of the metastore's members every second, and uses the later of their median and its own clock. The losses that it records get the same time, since writers disregard a loss from before the horizon.
  Alerts take the median itself and ignore a sole member. Here an early time does the harm, so the later one counts, also that of a sole member.
- **Still open:** a controller whose clock is ahead dates the usage ahead, as before, and now so does a sole member. A catalog has only its own clock until its first reading, and while most members run release 0.3.0.
- **Cost:** one call per second from each catalog to each member.
- **Test:** `TestSlowControllerClockChangesNeitherLateRetriesNorUsage`.
