# `client_ip:(-10.0.0.0/8)` matched nothing

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** An excluded network, version or ID that starts with a digit was searched with its minus.
- **Cause:** Every minus before a digit was a sign.
- **Fix:** It is a sign in a number, a range, a UTC offset or a quantity with a common unit. It negates an IPv4 address or a version. Other values are refused.
  The first fix read `ip:(-10.*)` as a negative number, so it matched nothing. It is now refused too, since `delta:(-1.*)` has the same form.
- **Test:** `TestMinusInSearchGroupExcludesAddressesAndVersions`.
