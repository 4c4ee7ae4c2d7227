# Dashboards accepted a blank title, an unknown panel type and invalid SQL

A `PUT` replaces the whole dashboard, so plain validation would make one stored mistake block every edit of the other panels. The gateway therefore
accepts each value that the stored version has, and reads that version only when the first validation fails.

The gateway only parses the SQL, because `$interval` has a value only in the web UI. The panel editor also runs a changed statement over one millisecond, which finds
unknown functions and tables. An outage or a throttle of that query does not prevent the save.
