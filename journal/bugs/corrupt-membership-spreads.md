# One metastore member's damage spread through snapshots

- **Found by** an independent model tester of storage.
- **Symptom:** a member with a flipped bit in a key of its membership became ready, and sent the damage to an empty member. At the next restart both panicked at every start.
- **Cause:** the gate read each member's ID from the value, and etcd reads it from the key. The comparison of hashes also assumed that two members are never damaged alike, so a damaged leader and its copy overruled the intact member.
- **Fix:** the key must equal the ID. A disk that has a voter under another name than that voter and another disk is damaged. A database that came in a snapshot is no witness until a verified member has confirmed it, unless all voters agree.
- **Cost:** if two members differ at a start without a leader, and the third needs a snapshot, nothing shows which is right. They wait for a restore, where the one that happened to lead used to win.
- **Left:** a leader whose bit flips while it serves counts as verified until its next comparison.
- **Tests:** `TestCorruptionOutsideTheKeysIsDiscarded`, `TestMemberAndItsCopyDoNotOverruleAnother`, `TestOnlyCurrentMemberIsConfirmedByItsCopies`.
